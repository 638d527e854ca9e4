package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

// These mutations make a client forget what it has seen, or share its outbox.
func init() {
	register := func(name, packagePath, test, expectedFailure, path, oldText, newText string) {
		registerMutations(mutation{
			name: "client-state/" + name, packagePath: packagePath, test: test, expectedFailure: expectedFailure,
			edits: []overlay.Replacement{{Path: path, Old: oldText, New: newText}},
		})
	}
	register("refusal-keeps-token", "./tests", "TestConformanceOfTheSessionToken", "the token after the",
		"client/attempt.go", "failure.getCommittedID())", "TransactionID{})")
	register("refusal-has-no-read-at", "./tests", "TestRefusalNamesAnIDThatIncludesADeletion", "read_at of the refusal",
		"internal/server/service/refusals.go", "refusal.ReadAt = e.getReadAt()", "")
	register("watch-stays-in-old-ledger", "./tests", "TestConformanceOfAWatchWhoseClientLeavesItsLedger", "the ledger of the event",
		"client/watch.go", "acceptResponse(target, opened.ledgerID, id)", `acceptResponse(target, "", id)`)
	register("batch-stays-undisclosed", "./tests", "TestConformanceOfAnUnsentBatchAfterARestartAndAPromotion", "the last batch record after a result",
		"client/outbox.go", "disclosed.IsUndisclosed = false", "")
	register("close-precedes-acknowledgement", "./client", "TestCloseDuringAHandlerKeepsItsAcknowledgement", "opening while the handler runs",
		"client/outbox.go", "o.isClosing = true; o.isDelivering", "o.isClosing = true; false")
	register("marker-is-not-locked", "./tests", "TestConformanceOfOutboxLocksBetweenClients", "java opens the outbox of go",
		"client/outbox_log.go", "setMarkerLock(l.syncMarker, true)", "setMarkerLock(l.syncMarker, false)")
}
