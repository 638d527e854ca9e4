package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

// These mutations leave a resource uncounted, or let one principal keep all of it.
func init() {
	register := func(name, packagePath, test, expectedFailure, path, oldText, newText string) {
		registerMutations(mutation{
			name: "admission/" + name, packagePath: "./internal/" + packagePath, test: test, expectedFailure: expectedFailure,
			edits: []overlay.Replacement{{Path: "internal/" + path, Old: oldText, New: newText}},
		})
	}
	const httpapi = "server/httpapi"
	register("status-has-no-owner", httpapi, "TestStatusConnectionsOfTwoPrincipalsDoNotExcludeAThird", "status of principal third",
		"server/service/authorize.go", "if call.client.StartRequest(call.principal.Name); ", "if ")
	register("lease-is-not-preempted", httpapi, "TestPrincipalLosesItsNewestLeaseToAnother", "status of the second principal",
		"server/admission/lease.go", "leases.countUnits(principal) + 1", "1 << 30")
	register("trailers-are-not-limited", "server/http1", "TestInvalidRequestIsRejected", "exceed their limit",
		"server/http1/body.go", "totalBytes <= b.input.Size()", "totalBytes >= 0")
	register("shutdown-ends-an-active-connection", "server/clientport", "TestShutdownEndsEachConnectionAfterItsRequest", "must wait for the active connection",
		"server/clientport/port.go", "connection.endIfInState(stateIdle)", "connection.endIfInState(connection.state.Load())")
	register("principal-list-is-not-reserved", httpapi, "TestPrincipalListIsReservedBeforeItIsEncoded", "reserved bytes",
		"server/service/principals.go", "call.tryReserveMemory(pageMemoryFactor * pageBytes)", "call.tryReserveMemory(0)")
	register("pooled-group-is-not-reserved", httpapi, "TestPooledGroupReservesItsRetainedBuffers", "reserved bytes",
		"server/httpapi/stream_input.go", "memory.TryGrow(g.retainedBytes)", "memory.TryGrow(0)")
	register("write-deadline-remains", httpapi, "TestWriteDeadlineEndsWithItsResponse", "100 Continue",
		"server/httpapi/connection.go", "_ = e.connection.SetWriteDeadline(time.Now()", "_ = (time.Now()")
	register("pipelined-response-is-held", httpapi, "TestResponseDoesNotWaitForTheNextPipelinedRequest", "must still wait",
		"server/httpapi/connection.go", "s.selectLastResponse(e)",
		"if s.selectLastResponse(e); e.connection.Input.Buffered() > 0 { next := acquireExchange(e.connection); "+
			"_ = next.request.ReadHead(e.connection.Input); next.startCall(); s.handleRequest(next); next.releaseExchange() }")
	register("peer-requests-are-not-counted", "server/node", "TestRequestsToAllMembersAreAdmitted", "overloaded",
		"server/admission/peer_requests.go", "client.Acquire(ctx, PeerRequests, 1)", "client.Acquire(ctx, PeerRequests, 0)")
	register("principal-changes-are-not-counted", httpapi, "TestQueuedPrincipalChangesDoNotDelayAnotherPrincipal", "never satisfied",
		"server/service/principals.go", "Acquire(call, admission.PrincipalChanges, 1)", "Acquire(call, admission.PrincipalChanges, 0)")
	register("scan-sessions-are-not-counted", "server/ledgerread", "TestScanSessionsAreAdmitted", "overloaded",
		"server/ledgerread/as_of.go", "Acquire(ctx, admission.ScanSessions, 1)", "Acquire(ctx, admission.ScanSessions, 0)")
	register("scan-eviction-ignores-principal", "server/history", "TestScansOfOnePrincipalKeepTheIndexOfAnother", "empty pages",
		"server/history/scanner.go", "current.principal = principal", "current.principal = principal[:0]")
	register("finished-scan-evicts-running-scan", "server/history", "TestFinishedScansAreEvictedBeforeRunningScans", "running scan",
		"server/history/scanner.go", "return len(s.sessions) + 1", "return 0")
	register("abandoned-scan-evicts-running-scan", "server/history", "TestAbandonedScansAreEvictedBeforeRunningScans", "running scan",
		"server/history/scanner.go", "count > len(s.sessions)/4", "count > 0")
	register("scan-with-snapshot-is-evicted-first", "server/history", "TestLongestIdleScanIsEvictedWhileSnapshotsAreScarce", "running scan",
		"server/history/scanner.go", "candidate.usedAt.Compare(first.usedAt)", "s.getExpiryLocked(candidate).Compare(s.getExpiryLocked(first))")
	register("pages-take-every-scan-session", "server/ledgerread", "TestScanSessionsAreAdmitted", "overloaded",
		"server/admission/limits.go", "scanCount / 2", "scanCount")
	register("revocation-conflicts-with-every-change", "model/access", "TestRevocationDependsOnOtherPrincipalsOnlyForAClusterAdmin", "conditions for manager",
		"model/access/change.go", "if record.Revoked && previous != nil", "if false && previous != nil")
	register("redo-states-have-no-total", "server/history", "TestRedoStatesShareOneLimit", "result of the redo",
		"server/history/redo_state.go", " || r.budget.redoBytes.Load() > limitBytes", "")
	register("released-pages-are-not-counted", "base/host", "TestLimitExcludesUncountedPagesOnlyNearTheBudget", "limit after",
		"base/host/resident_linux.go", "max(residentBytes-countedBytes, 0)", "0")
}
