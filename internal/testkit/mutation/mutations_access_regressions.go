package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

// These mutations let a guard stall the members or the clients that it protects, or trust an outdated outbox batch.
func init() {
	newMutation := func(name, packagePath, test, expectedFailure string, edit overlay.Replacement) mutation {
		return mutation{name: "guards/" + name, edits: []overlay.Replacement{edit}, packagePath: packagePath, test: test, expectedFailure: expectedFailure}
	}
	const clientport, share, testProbes = "./internal/server/clientport", "server/clientport/anonymous_share.go", "TestProbesAndCredentialsNeedNoSharedRate"
	registerMutations(
		newMutation("stale-time-refuses-peers", "./internal/replication/ledgerclock", "TestConfirmedTimeRecoversFromAnyCorrectedClockError", "the confirmed time",
			replaceText("replication/ledgerclock/clock.go", "now.Sub(s.ConfirmedAt) > maxConfirmationAge", "false")),
		newMutation("probe-waits-for-shared-rate", clientport, testProbes, "response 0 of 1",
			replaceText(share, "reservation.DelayFrom(now)", "time.Hour")),
		newMutation("shared-rate-credits-interval-twice", clientport, "TestPreemptedRequestCreditsNoIntervalTwice", "units within",
			replaceText(share, "defer func() { <-s.turn }()\n\t\treturn s.limiter.AllowN(", "<-s.turn\n\t\treturn s.limiter.AllowN(")),
		newMutation("known-credential-is-paced", clientport, testProbes, "of 200",
			replaceText(share, "if hasCredential() {", "if false {")),
		newMutation("batch-outlasts-previous-client", "./tests", "TestConformanceOfABatchThatAnotherClientMayHaveDisclosed", "the first batch for the successor",
			overlay.Replacement{Path: "client/outbox_sync_marker.go", Old: " && !marker.TracksDisclosure", New: " && false"}),
	)
}
