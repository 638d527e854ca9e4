package s3test

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidwall/btree"
)

const maxListedObjectCount = 1000

// Traffic is what one access key has requested. Bytes are those of the response bodies.
type Traffic struct {
	ListCount, ListBytes int
	// OtherCount and OtherBytes cover every request that is not a listing.
	OtherCount, OtherBytes int
}

// CountingServer is an S3 bucket in memory that counts the traffic of each access key. It verifies no signature.
type CountingServer struct {
	url string
	// snapshotGate is locked while the requests for snapshots are held.
	snapshotGate sync.RWMutex

	mutex   sync.Mutex
	objects btree.Map[string, storedObject]
	traffic map[string]Traffic
}

type storedObject struct {
	content    []byte
	modifiedAt time.Time
}

// StartCountingServer starts a server that ends with the test.
func StartCountingServer(t testing.TB) *CountingServer {
	s := &CountingServer{traffic: map[string]Traffic{}}
	server := httptest.NewServer(http.HandlerFunc(s.handleRequest))
	t.Cleanup(server.Close)
	s.url = server.URL
	return s
}

// GetLocation returns the location of prefix in the server's bucket.
func (s *CountingServer) GetLocation(prefix string) string {
	return fmt.Sprintf("s3://%s/%s?endpoint=%s&region=%s", BucketName, prefix, s.url, region)
}

// ListEnvironment returns the variables with which a process is counted under accessKeyID.
func ListEnvironment(accessKeyID string) []string {
	return []string{"AWS_ACCESS_KEY_ID=" + accessKeyID, "AWS_SECRET_ACCESS_KEY=" + SecretAccessKey}
}

// TakeTraffic returns the traffic of accessKeyID since the previous call.
func (s *CountingServer) TakeTraffic(accessKeyID string) Traffic {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer delete(s.traffic, accessKeyID)
	return s.traffic[accessKeyID]
}

// HoldSnapshotRequests neither counts nor answers a request or listing in a directory "snapshots" until release is called.
func (s *CountingServer) HoldSnapshotRequests() (release func()) {
	s.snapshotGate.Lock()
	return s.snapshotGate.Unlock
}

// CountObjects returns the number of objects whose keys end with suffix.
func (s *CountingServer) CountObjects(suffix string) (objectCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.objects.Scan(func(key string, _ storedObject) bool {
		if strings.HasSuffix(key, suffix) {
			objectCount++
		}
		return true
	})
	return objectCount
}

// handleRequest counts a response before it sends it, so the traffic of a process is complete when the process exits.
func (s *CountingServer) handleRequest(writer http.ResponseWriter, request *http.Request) {
	content, err := io.ReadAll(request.Body)
	if err != nil {
		return
	}
	_, key, _ := strings.Cut(request.URL.Path[1:], "/")
	_, credential, _ := strings.Cut(request.Header.Get("Authorization"), "Credential=")
	accessKeyID, _, _ := strings.Cut(credential, "/")
	response := httptest.NewRecorder()
	if strings.Contains(key+request.URL.Query().Get("prefix"), "/snapshots/") {
		s.snapshotGate.RLock()
		defer s.snapshotGate.RUnlock()
	}

	s.mutex.Lock()
	traffic := s.traffic[accessKeyID]
	if key == "" {
		s.listObjects(response, request)
		traffic.ListCount, traffic.ListBytes = traffic.ListCount+1, traffic.ListBytes+response.Body.Len()
	} else {
		s.accessObject(response, request, key, content)
		traffic.OtherCount, traffic.OtherBytes = traffic.OtherCount+1, traffic.OtherBytes+response.Body.Len()
	}
	s.traffic[accessKeyID] = traffic
	s.mutex.Unlock()

	maps.Copy(writer.Header(), response.Header())
	writer.WriteHeader(response.Code)
	_, _ = response.Body.WriteTo(writer) // The client may have canceled the request.
}

func (s *CountingServer) accessObject(writer http.ResponseWriter, request *http.Request, key string, content []byte) {
	writer.Header().Set("ETag", `"0"`)
	switch stored, exists := s.objects.Get(key); {
	case request.Method == http.MethodDelete:
		s.objects.Delete(key)
		writer.WriteHeader(http.StatusNoContent)
	case request.Method == http.MethodPut && exists:
		writer.WriteHeader(http.StatusPreconditionFailed)
	case request.Method == http.MethodPut:
		s.objects.Set(key, storedObject{content, time.Now().UTC()})
	case exists:
		http.ServeContent(writer, request, "", stored.modifiedAt, bytes.NewReader(stored.content))
	default:
		http.Error(writer, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	}
}

func (s *CountingServer) listObjects(writer io.Writer, request *http.Request) {
	type listedObject struct {
		Key          string
		Size         int
		LastModified time.Time
	}
	var page struct {
		XMLName               xml.Name `xml:"ListBucketResult"`
		Contents              []listedObject
		IsTruncated           bool
		NextContinuationToken string
	}
	query := request.URL.Query()
	limit, err := strconv.Atoi(query.Get("max-keys"))
	if err != nil || limit > maxListedObjectCount {
		limit = maxListedObjectCount
	}
	prefix, startAfter := query.Get("prefix"), max(query.Get("start-after"), query.Get("continuation-token"))
	s.objects.Ascend(max(prefix, startAfter+"\x00"), func(key string, stored storedObject) bool {
		if !strings.HasPrefix(key, prefix) {
			return false
		}
		if page.IsTruncated = len(page.Contents) == limit; !page.IsTruncated {
			page.Contents, page.NextContinuationToken = append(page.Contents, listedObject{key, len(stored.content), stored.modifiedAt}), key
		}
		return !page.IsTruncated
	})
	_ = xml.NewEncoder(writer).Encode(page) // The writer is a buffer.
}
