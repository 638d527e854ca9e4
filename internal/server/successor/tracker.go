// Package successor keeps a node from serving a ledger that is fenced, or that has a successor.
//
// Invariants:
//  1. Once a node has seen a valid statement, it serves its ledger to no client again, also after a restart.
//  2. Its replica keeps running, so that every write that it confirmed is committed, signed and archived for the operator.
//  3. A node serves only after it has asked each standby that was registered before its start, however late its store applies that.
//  4. A node never returns to a succession key that it has seen replaced, also while it replays the ledger on an empty disk.
//     Only a registered standby, which may have missed the replacement, is believed that such a key has promoted it.
//     A replacement that the ledger itself has lost, in a forced rejoin, ends once the node has caught up.
package successor

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/checkedjson"
	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// MarkerFileName holds the statement beside config.toml, where it outlasts the data directory.
	MarkerFileName = "superseded"
	// keyFileName holds a keyFile, in the same directory.
	keyFileName = "succession-key.json"

	pollInterval = time.Second
	// pollTimeout also bounds how long an unreachable standby delays the start of a node.
	pollTimeout = time.Second
)

// ErrSuperseded reports a ledger that has a successor.
var ErrSuperseded = errors.New("this ledger has a successor")

var errUnconfirmed = fmt.Errorf("%w: it is asking its standby whether that has been promoted", cluster.ErrUnavailable)

// View is one immutable state of a Tracker.
type View struct {
	succession.State
	// Announcement is the value of succession.AnnouncementHeader, or empty without a key.
	Announcement string
	// KeyCount is how many of the two system keys exist.
	KeyCount uint64
	// Successor is nil unless the ledger has one. SignedSuccessor is its signed form.
	Successor       *succession.Statement
	SignedSuccessor succession.SignedStatement
	// NewestKey verifies statements and proofs. It is later than Settings while the store replays.
	NewestKey VersionedKey
	// StandbyLedgerIDs are the ledgers that the standbys would start. polledLedgers has, by address, those that release 0.3.0 has not registered.
	StandbyLedgerIDs []string
	polledLedgers    map[string]string
	// isCaughtUp is set once the store has every write that preceded the node's start. Until then,
	// settings that name a standby set awaitsPoll, which lasts until a poll with those settings has ended.
	isCaughtUp, awaitsPoll bool
	hasFenceKey            bool
}

// VersionedKey is the succession key as of a version of the settings.
type VersionedKey struct {
	PublicKey succession.PublicKey `json:"succession_key"`
	Version   ledger.Version       `json:"settings_version"`
}

type keyFile struct {
	// LedgerID distinguishes the file of an earlier node in the same directory.
	LedgerID string `json:"ledger_id"`
	VersionedKey
}

// Tracker mirrors the system keys of package succession. It is safe for concurrent use.
type Tracker struct {
	genesis    *ledger.Genesis
	markerPath string
	keyPath    string
	// savedKey is that of the file. It belongs to PollStandbys.
	savedKey VersionedKey
	logger   *slog.Logger
	// mutex orders the replacements of view, and markerMutex the writes of the marker.
	mutex, markerMutex sync.Mutex
	view               atomic.Pointer[View]
	hasMarker          bool
	settingsChanged    chan struct{}
}

// NewTracker reads the marker in the node's directory. An unreadable one is an error, because it may forbid service.
func NewTracker(genesis *ledger.Genesis, nodeDirectory string, logger *slog.Logger) (*Tracker, error) {
	t := &Tracker{genesis: genesis, markerPath: filepath.Join(nodeDirectory, MarkerFileName), logger: logger, settingsChanged: make(chan struct{}, 1)}
	view := &View{}
	t.view.Store(view)
	t.keyPath = filepath.Join(nodeDirectory, keyFileName)
	t.savedKey = t.loadKey()
	view.NewestKey = t.savedKey
	content, err := os.ReadFile(t.markerPath)
	if errors.Is(err, fs.ErrNotExist) {
		return t, nil
	}
	var statement succession.Statement
	signed := succession.SignedStatement(strings.TrimSpace(string(content)))
	if err == nil {
		statement, err = signed.Parse()
	}
	if err != nil {
		return nil, fmt.Errorf("read %s, which says that this node's ledger has a successor: %w", t.markerPath, err)
	}
	// The directory may since have passed to a node of another ledger.
	if statement.PredecessorID == genesis.LedgerID {
		view.Successor, view.SignedSuccessor, t.hasMarker = &statement, signed, true
	}
	return t, nil
}

// loadKey ignores a damaged file, since the ledger has the key too.
func (t *Tracker) loadKey() VersionedKey {
	var file keyFile
	content, err := os.ReadFile(t.keyPath)
	if err == nil {
		err = checkedjson.Unmarshal(content, &file)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		t.logger.Warn("ignoring the saved succession key", "path", t.keyPath, "error", err)
	}
	if err != nil || file.LedgerID != t.genesis.LedgerID {
		return VersionedKey{}
	}
	return file.VersionedKey
}

// saveKey tries once for each version, because the configuration directory may be read-only.
func (t *Tracker) saveKey(key VersionedKey) {
	if key == t.savedKey {
		return
	}
	t.savedKey = key
	content, err := checkedjson.Marshal(keyFile{t.genesis.LedgerID, key})
	if err == nil {
		err = durable.ReplaceFile(vfs.Default, t.keyPath, content)
	}
	if err != nil {
		t.logger.Warn("on an empty disk, this node would accept a replaced succession key until it has replayed the replacement", "error", err)
	}
}

// RecordKey tells the tracker of a key that the store may not have reached.
func (t *Tracker) RecordKey(key succession.PublicKey, version ledger.Version) {
	t.updateView(func(view *View) { view.recordKey(key, version) })
}

func (v *View) recordKey(key succession.PublicKey, version ledger.Version) {
	if version > v.NewestKey.Version {
		v.NewestKey = VersionedKey{key, version}
	}
}

// MarkCaughtUp follows the first linearizable read of the process. A standby that is registered afterwards pauses no client.
func (t *Tracker) MarkCaughtUp() {
	isKeyDiscarded := false
	t.updateView(func(view *View) {
		view.isCaughtUp = true
		// The store has every committed key by now, so a forced rejoin has discarded any other. The polls with that one count for nothing.
		if stored := (VersionedKey{view.PublicKey, view.SettingsVersion}); stored != view.NewestKey {
			t.logger.Warn("the ledger lacks the saved succession key, as after a forced rejoin; using the ledger's key",
				"saved_key", view.NewestKey.PublicKey, "saved_version", view.NewestKey.Version, "key", stored.PublicKey, "version", stored.Version)
			view.NewestKey, view.awaitsPoll, isKeyDiscarded = stored, len(view.StandbyAddresses) > 0, true
		}
	})
	if isKeyDiscarded {
		t.requestPoll()
	}
}

// GetView returns an empty View for a nil Tracker.
func (t *Tracker) GetView() *View {
	if t == nil {
		return &View{}
	}
	return t.view.Load()
}

func (t *Tracker) updateView(update func(*View)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	next := *t.view.Load()
	update(&next)
	t.view.Store(&next)
}

// ApplyItems is part of the store.SystemObserver.
func (t *Tracker) ApplyItems(items []transaction.Item) {
	if len(items) == 0 {
		return
	}
	formerVersion := t.view.Load().SettingsVersion
	t.updateView(func(view *View) {
		for _, item := range items {
			view.hasFenceKey = view.hasFenceKey || string(item.Key) == succession.FenceKey
			switch key, version := string(item.Key), item.ID.Version; {
			case key == succession.SettingsKey && version > view.SettingsVersion:
				t.applySettings(view, item)
			case key == succession.FenceKey && version > max(view.FenceVersion, t.genesis.GetID().Version):
				view.Fence = succession.DecodeFence(item.Value, version)
			}
		}
		if view.KeyCount = min(uint64(view.SettingsVersion), 1); view.hasFenceKey {
			view.KeyCount++
		}
	})
	if t.view.Load().SettingsVersion != formerVersion {
		t.requestPoll()
	}
}

func (t *Tracker) requestPoll() {
	select {
	case t.settingsChanged <- struct{}{}:
	default:
	}
}

func (t *Tracker) applySettings(view *View, item transaction.Item) {
	settings, err := succession.DecodeSettings(item.Value)
	if err != nil {
		t.logger.Error("ignoring invalid succession settings", "transaction_id", item.ID, "error", err)
		return
	}
	view.Settings, view.SettingsVersion = settings, item.ID.Version
	view.recordKey(settings.PublicKey, item.ID.Version)
	view.collectStandbyLedgers("", "")
	view.awaitsPoll = (view.awaitsPoll || !view.isCaughtUp) && len(settings.StandbyAddresses) > 0
	if view.Announcement = ""; settings.PublicKey != "" {
		view.Announcement = succession.Announcement{Version: item.ID.Version, PublicKey: settings.PublicKey, StandbyAddresses: settings.StandbyAddresses}.Format()
	}
}

// collectStandbyLedgers adds the answer of one address, and forgets those that are no longer registered.
func (v *View) collectStandbyLedgers(polledAddress, polledID string) {
	former := v.polledLedgers
	v.StandbyLedgerIDs, v.polledLedgers = nil, map[string]string{}
	for _, address := range v.StandbyAddresses {
		if v.polledLedgers[address] = former[address]; address == polledAddress {
			v.polledLedgers[address] = polledID
		}
		if ledgerID := cmp.Or(v.StandbyLedgers[address], v.polledLedgers[address]); ledgerID != "" && !slices.Contains(v.StandbyLedgerIDs, ledgerID) {
			v.StandbyLedgerIDs = append(v.StandbyLedgerIDs, ledgerID)
		}
	}
}

// MayHaveSuccessor keeps a leader from deciding the requests that other nodes, or this one, accepted before they knew as much.
func (v *View) MayHaveSuccessor() bool {
	return v.Successor != nil || v.awaitsPoll
}

// CheckServing returns nil if clients may read and write the ledger. An error wraps ErrSuperseded or cluster.ErrUnavailable.
func (v *View) CheckServing() error {
	switch {
	case v.Successor != nil:
		return fmt.Errorf("%w: ledger %s at %s has kept it through %s", ErrSuperseded, v.Successor.SuccessorID, strings.Join(v.Successor.Addresses, " "), v.Successor.LastKeptID)
	case v.FencedFor != "":
		return fmt.Errorf("%w: the cluster is fenced for a switch to ledger %s; finish that with `ledgerkv standby promote`, or end it with `ledgerkv standby cancel`", cluster.ErrUnavailable, v.FencedFor)
	case v.awaitsPoll:
		return errUnconfirmed
	}
	return nil
}

// ListStatements returns the statements that lead to this ledger, and any that leads on from it.
func (v *View) ListStatements() succession.StatementList {
	statements := append([]succession.SignedStatement{}, v.Statements...)
	if v.Successor != nil {
		statements = append(statements, v.SignedSuccessor)
	}
	return succession.StatementList{Statements: statements}
}

// AcceptStatement stops the service for good, unless it fails with succession.ErrInvalidStatement. After any other error the marker is not yet durable.
func (t *Tracker) AcceptStatement(signed succession.SignedStatement) error {
	return t.acceptStatementOfKey(signed, t.view.Load().NewestKey.PublicKey)
}

func (t *Tracker) acceptStatementOfKey(signed succession.SignedStatement, key succession.PublicKey) error {
	statement, err := signed.Open(key, t.genesis.LedgerID)
	if err != nil {
		return err
	}
	t.updateView(func(view *View) {
		if view.Successor == nil {
			view.Successor, view.SignedSuccessor = &statement, signed
			t.logger.Error("not serving: the ledger has a successor", "successor_id", statement.SuccessorID, "last_kept_transaction_id", statement.LastKeptID)
		}
	})
	return t.writeMarker()
}

func (t *Tracker) writeMarker() error {
	t.markerMutex.Lock()
	defer t.markerMutex.Unlock()
	if t.hasMarker {
		return nil
	}
	if err := durable.ReplaceFile(vfs.Default, t.markerPath, []byte(t.view.Load().SignedSuccessor+"\n")); err != nil {
		return fmt.Errorf("record that the ledger has a successor: %w", err)
	}
	t.hasMarker = true
	return nil
}

// PollStandbys asks the standby nodes for a statement until ctx ends. scheme ends with "://".
func (t *Tracker) PollStandbys(ctx context.Context, httpClient *http.Client, scheme string) {
	defer httpClient.CloseIdleConnections()
	defer func() { t.saveKey(t.view.Load().NewestKey) }()
	for ctx.Err() == nil {
		view := t.view.Load()
		// A ledger without a standby runs no timer.
		var nextPoll <-chan time.Time
		t.saveKey(view.NewestKey)
		switch {
		case view.Successor != nil:
			if t.writeMarker() == nil {
				return
			}
			nextPoll = time.After(pollInterval)
		case len(view.StandbyAddresses) > 0:
			var requests sync.WaitGroup
			for _, address := range view.StandbyAddresses {
				requests.Go(func() { t.pollStandby(ctx, httpClient, scheme, address) })
			}
			requests.Wait()
			nextPoll = time.After(pollInterval)
		}
		if view.awaitsPoll {
			t.updateView(func(current *View) {
				current.awaitsPoll = current.awaitsPoll && (ctx.Err() != nil || current.SettingsVersion != view.SettingsVersion || current.NewestKey != view.NewestKey)
			})
		}
		select {
		case <-ctx.Done():
		case <-nextPoll:
		case <-t.settingsChanged:
		}
	}
}

func (t *Tracker) pollStandby(ctx context.Context, httpClient *http.Client, scheme, address string) {
	endpoint := scheme + address
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, endpoint+succession.StatementsPath, nil)
	if err != nil {
		return
	}
	response, err := httpClient.Do(request)
	if err != nil {
		t.logger.Debug("a standby node did not answer", "endpoint", endpoint, "error", err)
		return
	}
	defer response.Body.Close()
	if ledgerID := response.Header.Get(succession.StandbyLedgerHeader); succession.IsLedgerID(ledgerID) && ledgerID != t.genesis.LedgerID {
		t.updateView(func(view *View) { view.collectStandbyLedgers(address, ledgerID) })
	}
	var list succession.StatementList
	if content, err := io.ReadAll(io.LimitReader(response.Body, succession.MaxListBytes)); err != nil || json.Unmarshal(content, &list) != nil {
		return
	}
	// The first accepted statement is the one that the clients get, so the newest key comes first.
	view := t.view.Load()
	for _, key := range slices.Backward(append(slices.Clone(view.FormerKeys), view.NewestKey.PublicKey)) {
		for _, signed := range list.Statements {
			if err := t.acceptStatementOfKey(signed, key); err != nil && !errors.Is(err, succession.ErrInvalidStatement) {
				t.logger.Error("a restart of this node would forget its successor", "error", err)
			}
		}
	}
}
