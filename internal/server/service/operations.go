package service

import "hubbard.example/ledgerkv/internal/model/access"

// Scope is the set of keys on which an Operation requires a right. The zero
// value is invalid, so that no operation is open by omission.
type Scope uint8

const (
	// ScopePublic accepts a request without a credential.
	ScopePublic Scope = iota + 1
	// ScopeLocal accepts every principal that this node knows, also without a leader.
	ScopeLocal
	// ScopeAnyPrefix requires the right on any prefix. It suits a response that has no key or value.
	ScopeAnyPrefix
	// ScopeKeys is ScopeAnyPrefix for a method that must also call authorizeKey for
	// each key or prefix. Success without that call is an internal error.
	ScopeKeys
	// ScopeAllKeys requires the right on the empty prefix.
	ScopeAllKeys
)

// Operation is what a group of methods demands of a request's principal.
type Operation struct {
	Scope Scope
	// Rights lists alternatives: one suffices.
	Rights access.Rights
	// needsCurrentPrincipal is set for a change that is no transaction, since the leader does not check its principal.
	needsCurrentPrincipal bool
	// worksWithoutLeader lets a node that knows no leader check the principal against its own table.
	worksWithoutLeader bool
}

// ledgerReadRights are the alternative rights to see records of a key.
const ledgerReadRights = access.Read | access.Audit

// The operations. docs/operations/security.md lists their rights.
var (
	OperationCheckHealth      = &Operation{Scope: ScopePublic}
	OperationInspectNode      = &Operation{Scope: ScopeLocal}
	OperationReadOwnPrincipal = &Operation{Scope: ScopeLocal}
	OperationInspectCluster   = &Operation{Scope: ScopeAnyPrefix, Rights: access.AnyRight}
	OperationRead             = &Operation{Scope: ScopeKeys, Rights: access.Read}
	OperationWrite            = &Operation{Scope: ScopeKeys, Rights: access.Write | access.Create}
	OperationReadLedger       = &Operation{Scope: ScopeKeys, Rights: ledgerReadRights}
	OperationGetReceipt       = &Operation{Scope: ScopeKeys, Rights: access.AnyRight}
	OperationManagePrincipals = &Operation{Scope: ScopeAnyPrefix, Rights: access.Admin}
	OperationReadRules        = &Operation{Scope: ScopeAllKeys, Rights: access.Audit | access.Admin}
	OperationChangeRules      = &Operation{Scope: ScopeAllKeys, Rights: access.Admin}
	OperationChangeCluster    = &Operation{Scope: ScopeAllKeys, Rights: access.Admin, needsCurrentPrincipal: true}
	OperationChangeSuccession = &Operation{Scope: ScopeAllKeys, Rights: access.Admin, needsCurrentPrincipal: true}
	OperationRejoin           = &Operation{Scope: ScopeAllKeys, Rights: access.Admin, needsCurrentPrincipal: true, worksWithoutLeader: true}
	OperationProfileNode      = &Operation{Scope: ScopeAllKeys, Rights: access.Admin}
	OperationBackUp           = &Operation{Scope: ScopeAllKeys, Rights: access.Audit | access.Admin}
)
