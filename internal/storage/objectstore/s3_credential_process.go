package objectstore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// credentialProcessTimeout bounds a call during which every request to the bucket waits.
const credentialProcessTimeout = 30 * time.Second

// runCredentialProcess replaces the library's call of the program, which has no timeout.
func runCredentialProcess(commandLine string, timeout time.Duration) (credentials.Value, error) {
	words := strings.Fields(commandLine)
	if len(words) < 2 {
		return credentials.Value{}, errors.New("credential_process needs an argument; write env PROGRAM for a program that takes none")
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	command := exec.CommandContext(ctx, words[0], words[1:]...)
	// A child of the program may keep its output open.
	command.WaitDelay = time.Second
	output, err := command.Output()
	if err != nil && ctx.Err() != nil {
		return credentials.Value{}, fmt.Errorf("credential_process did not end within %v", timeout)
	} else if err != nil && !errors.Is(err, exec.ErrWaitDelay) {
		return credentials.Value{}, err
	}
	value := credentials.Value{SignerType: credentials.SignatureV4}
	err = json.Unmarshal(output, &value)
	return value, err
}
