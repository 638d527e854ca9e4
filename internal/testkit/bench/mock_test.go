package bench

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/tidwall/btree"

	"hubbard.example/ledgerkv/ledger"
)

// defect is a misbehaviour of the mock store. Most affect one transaction: the
// first eligible one after defectVersion.
type defect string

const (
	defectNone             defect = ""
	defectLoseWrite        defect = "lose a write"
	defectLoseEvent        defect = "lose an event key"
	defectLeakWrite        defect = "apply a refused write"
	defectLeakEvent        defect = "apply the event of a refused write"
	defectIgnoreCondition  defect = "commit despite a failed condition"
	defectRefuseValid      defect = "refuse a valid transaction"
	defectReuseVersion     defect = "acknowledge one version twice"
	defectExecuteRetry     defect = "execute a retry again"
	defectCorruptValue     defect = "corrupt a value"
	defectAddForeignKey    defect = "add a key that nobody wrote"
	defectReadBackwards    defect = "answer reads at an old version"
	defectOmitRecord       defect = "omit a ledger record"
	defectDuplicateRecord  defect = "duplicate a ledger record"
	defectRecordRefusal    defect = "record a refused write in the ledger"
	defectAlterRecord      defect = "alter a ledger record"
	defectAddForeignRecord defect = "add a ledger record of another client"

	defectVersion = 200
)

type mockElement struct {
	Key    string `json:"key"`
	Value  []byte `json:"value_base64"`
	Text   string `json:"value"`
	Exists *bool  `json:"exists"`
	Delete bool   `json:"delete"`
}

func (e mockElement) getValue() []byte {
	return append(bytes.Clone(e.Value), e.Text...)
}

type mockTransaction struct {
	ClientID      string        `json:"client_id"`
	RequestNumber uint64        `json:"request_number"`
	Conditions    []mockElement `json:"conditions"`
	Writes        []mockElement `json:"writes"`
}

type mockItem struct {
	Key   string               `json:"key"`
	Value []byte               `json:"value_base64"`
	ID    ledger.TransactionID `json:"transaction_id"`
}

type mockRequestID struct {
	clientID string
	number   uint64
}

type jsonObject = map[string]any

// mockStore is an in-memory implementation of the HTTP API, behind three endpoints.
type mockStore struct {
	endpoints []string
	defect    defect
	// interceptAnswer runs after a transaction's execution. If it returns
	// true, the connection is dropped instead of answered.
	interceptAnswer func(version ledger.Version) bool

	mutex         sync.Mutex
	hasMisbehaved bool
	version       ledger.Version
	items         btree.Map[string, mockItem]
	outcomes      map[mockRequestID]ledger.TransactionID
	records       []ledger.Record
}

// initializeHandler prepares a new store, and returns its API.
func (s *mockStore) initializeHandler() http.Handler {
	s.version, s.outcomes = 1, map[mockRequestID]ledger.TransactionID{}
	mux := http.NewServeMux()
	mux.HandleFunc("POST /v1/transactions", s.handleTransaction)
	mux.HandleFunc("POST /v1/transactions/stream", s.handleStream)
	mux.HandleFunc("GET /v1/kv/{key...}", s.handleGet)
	mux.HandleFunc("GET /v1/kv", s.handleScan)
	return mux
}

func startMockStore(t *testing.T, store *mockStore) *mockStore {
	mux := store.initializeHandler()
	for range 3 {
		server := httptest.NewServer(mux)
		t.Cleanup(server.Close)
		store.endpoints = append(store.endpoints, server.URL)
	}
	return store
}

func (s *mockStore) triggerDefect(kind defect) bool {
	if s.defect != kind || s.hasMisbehaved || s.version < defectVersion {
		return false
	}
	s.hasMisbehaved = true
	return true
}

func (s *mockStore) getLastID() ledger.TransactionID {
	return ledger.TransactionID{Term: 2, Version: s.version}
}

func (s *mockStore) evaluateConditions(conditions []mockElement) bool {
	for _, condition := range conditions {
		item, exists := s.items.Get(condition.Key)
		if condition.Exists != nil && exists != *condition.Exists || condition.Exists == nil && !bytes.Equal(item.Value, condition.getValue()) {
			return false
		}
	}
	return true
}

func (s *mockStore) applyWrites(writes []mockElement) {
	for _, write := range writes {
		if write.Delete {
			s.items.Delete(write.Key)
		} else {
			s.items.Set(write.Key, mockItem{Key: write.Key, Value: write.getValue(), ID: s.getLastID()})
		}
	}
}

func (s *mockStore) appendRecord(transaction mockTransaction) {
	record := ledger.Record{Kind: ledger.KindTransaction, ID: s.getLastID(), ClientID: []byte(transaction.ClientID), RequestNumber: transaction.RequestNumber}
	for _, write := range transaction.Writes {
		record.Writes = append(record.Writes, ledger.Write{Key: []byte(write.Key), Value: write.getValue(), Delete: write.Delete})
	}
	s.records = append(s.records, record)
}

func (s *mockStore) refuseTransaction(transaction mockTransaction) {
	switch {
	case s.triggerDefect(defectLeakWrite):
		s.applyWrites(transaction.Writes[:1])
	case s.triggerDefect(defectLeakEvent):
		s.applyWrites(transaction.Writes[1:])
	case s.triggerDefect(defectRecordRefusal):
		s.version++
		s.appendRecord(transaction)
	}
}

func (s *mockStore) commitTransaction(transaction mockTransaction) (id ledger.TransactionID) {
	if !s.triggerDefect(defectReuseVersion) {
		s.version++
	}
	id = s.getLastID()
	switch writes := transaction.Writes; {
	case s.triggerDefect(defectLoseWrite):
		s.applyWrites(writes[1:])
	case s.triggerDefect(defectLoseEvent):
		s.applyWrites(writes[:1])
	case s.triggerDefect(defectAddForeignKey):
		s.applyWrites(append([]mockElement{{Key: "container/foreign", Text: "x"}}, writes...))
	case s.triggerDefect(defectCorruptValue):
		writes[len(writes)-1].Value[minValueBytes]++
		fallthrough
	default:
		s.applyWrites(writes)
	}
	if s.triggerDefect(defectAlterRecord) {
		transaction.Writes[0].Value[0]++
	}
	if !s.triggerDefect(defectOmitRecord) {
		s.appendRecord(transaction)
	}
	if s.triggerDefect(defectAddForeignRecord) {
		transaction.ClientID = "foreign"
	} else if !s.triggerDefect(defectDuplicateRecord) {
		return id
	}
	s.version++
	s.appendRecord(transaction)
	return id
}

// executeTransaction returns a nil response if the connection is to be dropped.
func (s *mockStore) executeTransaction(body []byte) (statusCode int, response jsonObject) {
	var transaction mockTransaction
	if err := json.Unmarshal(body, &transaction); err != nil {
		return http.StatusBadRequest, jsonObject{"error": jsonObject{"code": "invalid_request", "message": err.Error()}, "outcome": "refused"}
	}
	s.mutex.Lock()
	requestID := mockRequestID{transaction.ClientID, transaction.RequestNumber}
	id, isRetry := s.outcomes[requestID]
	if !isRetry || s.triggerDefect(defectExecuteRetry) {
		holds := s.evaluateConditions(transaction.Conditions)
		if holds && len(transaction.Conditions) > 0 && s.triggerDefect(defectRefuseValid) || !holds && !s.triggerDefect(defectIgnoreCondition) {
			id = ledger.TransactionID{}
			s.refuseTransaction(transaction)
		} else {
			id = s.commitTransaction(transaction)
		}
		s.outcomes[requestID] = id
	}
	s.mutex.Unlock()
	if !isRetry && s.interceptAnswer != nil && s.interceptAnswer(id.Version) {
		return 0, nil
	}
	if id.IsZero() {
		return http.StatusConflict, jsonObject{"error": jsonObject{"code": "condition_failed"}, "outcome": "refused"}
	}
	return http.StatusOK, jsonObject{"transaction_id": id, "status": "committed"}
}

func dropConnection(writer http.ResponseWriter) {
	if socket, _, err := http.NewResponseController(writer).Hijack(); err == nil {
		socket.Close()
	}
}

func writeResponse(writer http.ResponseWriter, statusCode int, response jsonObject) {
	if response == nil {
		dropConnection(writer)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(statusCode)
	_ = json.NewEncoder(writer).Encode(response)
}

func (s *mockStore) handleTransaction(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	statusCode, response := s.executeTransaction(body)
	writeResponse(writer, statusCode, response)
}

func (s *mockStore) handleStream(writer http.ResponseWriter, request *http.Request) {
	controller := http.NewResponseController(writer)
	_ = controller.EnableFullDuplex()
	writer.Header().Set("Connection", "close")
	for lines := bufio.NewReader(request.Body); ; {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return
		}
		_, response := s.executeTransaction(line)
		if response == nil {
			dropConnection(writer)
			return
		}
		_ = json.NewEncoder(writer).Encode(response)
		_ = controller.Flush()
	}
}

func (s *mockStore) handleGet(writer http.ResponseWriter, request *http.Request) {
	s.mutex.Lock()
	item, exists := s.items.Get(request.PathValue("key"))
	readAt := s.getLastID()
	s.mutex.Unlock()
	if s.defect == defectReadBackwards {
		readAt.Version = min(readAt.Version, defectVersion)
	}
	if !exists {
		writeResponse(writer, http.StatusNotFound, jsonObject{"error": jsonObject{"code": "not_found"}, "read_at": readAt})
		return
	}
	writeResponse(writer, http.StatusOK, jsonObject{"key": item.Key, "value_base64": item.Value, "transaction_id": item.ID, "read_at": readAt})
}

func (s *mockStore) handleScan(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	prefix, startAfter := query.Get("prefix"), query.Get("start_after")
	limit, _ := strconv.Atoi(query.Get("limit"))
	limit = min(limit, 300) // A server may end a page early.
	var items []mockItem
	s.mutex.Lock()
	s.items.Ascend(max(prefix, startAfter+"\x00"), func(key string, item mockItem) bool {
		if strings.HasPrefix(key, prefix) {
			items = append(items, item)
		}
		return strings.HasPrefix(key, prefix) && len(items) <= limit
	})
	readAt := s.getLastID()
	s.mutex.Unlock()
	writeResponse(writer, http.StatusOK, jsonObject{"items": items[:min(limit, len(items))], "has_more": len(items) > limit, "read_at": readAt})
}

func (s *mockStore) readRecords(visit func(*ledger.Record) error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range s.records {
		if err := visit(&s.records[index]); err != nil {
			return err
		}
	}
	return nil
}
