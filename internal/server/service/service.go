// Package service holds the policy of the client API, apart from any protocol:
// it validates, authorizes and admits each request, and passes it to a Backend.
//
// A protocol handler serves a request in four steps: Call.Start, Authorize, the
// method of the Operation, and ConfirmAuthorization if the response discloses state.
package service

import (
	"log/slog"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/replication/standby"
	"hubbard.example/ledgerkv/internal/server/successor"
	"hubbard.example/ledgerkv/internal/server/usage"
	"hubbard.example/ledgerkv/ledger"
)

// Options configures a Service. Backend and Logger are required.
type Options struct {
	Backend Backend
	// Ledger serves history, receipts and watches.
	Ledger LedgerBackend
	// Members lists and changes the members.
	Members MemberBackend
	Backups BackupBackend
	// Succession, unless nil, can stop the service. StandbySource serves the standbys, and Promotion is nil unless this node is one.
	Succession    *successor.Tracker
	StandbySource StandbySource
	Promotion     PromotionBackend
	// Decision is the promotion that has made this node a member, or nil. DecisionKey has signed it.
	Decision    *standby.Report
	DecisionKey succession.PublicKey
	// GetSyncTime, unless nil, returns a time before which every committed change is known to be in Principals.
	GetSyncTime func() time.Time
	// Genesis may be nil if the ledger was not restored and has cluster version 3.
	Genesis *ledger.Genesis
	// Principals authenticates requests. If it is nil, every request is access.Anonymous.
	// The Backend updates it before a read can observe the version of a change.
	Principals *access.Table
	// GetLocalPrincipals, unless nil, returns the table for ScopeLocal, which may be newer than Principals after a restart.
	GetLocalPrincipals func() *access.Table
	// RequestPrincipalsSave, unless nil, hastens the write of the table from which GetLocalPrincipals starts after a restart.
	// It returns nil once a write of revision or a later one has ended, and otherwise a channel that the end of the next write closes.
	RequestPrincipalsSave func(revision ledger.Version) <-chan struct{}
	// GetRules, unless nil, returns the applied value of ledger.RulesKey, or nil.
	GetRules func() []byte
	// GetMajorityTime implements Service.GetMajorityTime. If it is nil, the local clock is used.
	GetMajorityTime func() time.Time
	Logger          *slog.Logger
}

// Service executes clients' requests. It is safe for concurrent use.
type Service struct {
	backend            Backend
	ledger             LedgerBackend
	members            MemberBackend
	backups            BackupBackend
	succession         *successor.Tracker
	standbySource      StandbySource
	promotion          PromotionBackend
	decision           *standby.Report
	decisionKey        succession.PublicKey
	getSyncTime        func() time.Time
	genesis            *ledger.Genesis
	usage              *usage.Tracker
	slowLog            *usage.SlowLog
	principals         *access.Table
	logger             *slog.Logger
	getLocalPrincipals func() *access.Table
	requestSave        func(revision ledger.Version) <-chan struct{}
	getMajorityTime    func() time.Time
	getRules           func() []byte
	// principalsSyncedAt is a time before which every committed change is in principals.
	principalsSyncedAt atomic.Pointer[time.Time]
	// supportsAdditions is set once cluster version 2 is known to be active.
	supportsAdditions atomic.Bool
	// supportsSessions is the same for cluster version 3. sessionOwners is unused from then on.
	supportsSessions  atomic.Bool
	sessionOwners     sessionOwners
	inheritedSessions inheritedSessions
	formerHolders     *formerHolders
}

// New returns a Service.
func New(options Options) *Service {
	return &Service{
		backend:            options.Backend,
		ledger:             options.Ledger,
		members:            options.Members,
		getRules:           options.GetRules,
		backups:            options.Backups,
		succession:         options.Succession,
		standbySource:      options.StandbySource,
		promotion:          options.Promotion,
		decision:           options.Decision,
		decisionKey:        options.DecisionKey,
		getSyncTime:        options.GetSyncTime,
		genesis:            options.Genesis,
		usage:              usage.NewTracker(),
		slowLog:            usage.NewSlowLog(options.Logger),
		principals:         options.Principals,
		getLocalPrincipals: options.GetLocalPrincipals,
		requestSave:        options.RequestPrincipalsSave,
		getMajorityTime:    options.GetMajorityTime,
		logger:             options.Logger,
		formerHolders:      newFormerHolders(),
	}
}
