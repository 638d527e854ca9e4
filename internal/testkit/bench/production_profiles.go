package bench

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

const maxCPUProfileDuration = 30 * time.Second

// saveCPUProfiles profiles the start of the window. A node that is killed meanwhile has no profile.
func (p *production) saveCPUProfiles(ctx context.Context, measured *phase) error {
	if p.CPUProfileDirectory == "" || !sleepUntil(ctx, measured.startTime.Add(p.load.options.Warmup)) {
		return nil
	}
	var group sync.WaitGroup
	for _, node := range p.cluster.Nodes {
		group.Go(func() {
			if err := p.saveCPUProfile(ctx, node); err != nil {
				p.addNote("the CPU profile of node %d: %v", node.ID, err)
			}
		})
	}
	group.Wait()
	return nil
}

func (p *production) saveCPUProfile(ctx context.Context, node *localcluster.Node) error {
	ctx, cancel := context.WithTimeout(ctx, maxCPUProfileDuration+recoveryTimeout)
	defer cancel()
	status, err := node.GetStatus(ctx)
	if err != nil {
		return err
	}
	seconds := max(int(min(p.load.options.Duration, maxCPUProfileDuration).Seconds()), 1)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprint(node.Endpoint, "/v1/profiles/cpu?seconds=", seconds), nil)
	if err != nil {
		return err
	}
	response, err := localcluster.NewHTTPClient(node.GetClientOptions(), false).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("HTTP status %d from %s", response.StatusCode, request.URL.Path)
	}
	return os.WriteFile(filepath.Join(p.CPUProfileDirectory, fmt.Sprintf("node-%d-%s.pprof", node.ID, status.Role)), content, 0o600)
}
