package main

import "hubbard.example/ledgerkv/internal/testkit/overlay"

func init() {
	register := func(name, test, expectedFailure, file, oldText, newText string) {
		registerMutations(mutation{
			name: "redundant-uploads/" + name, edits: []overlay.Replacement{replaceText("storage/archiver/"+file, oldText, newText)},
			packagePath: "./internal/storage/archiver", test: test, expectedFailure: expectedFailure,
		})
	}
	register("never-abort", "TestUploadEndsOnceAnotherMemberHasStoredItsChunk", "the redundant upload has continued",
		"redundant_upload.go", "if isRedundant {", "if false {")
	register("abort-without-a-stored-chunk", "TestUploadThatNoOtherMemberRepeatsIsCompleted", "Received unexpected error",
		"redundant_upload.go", "c.hasFoundChunk.Store(err == nil)", "c.hasFoundChunk.Store(err != nil)")
	register("increments-wait-for-a-partly-archived-chunk", "TestIncrementsPassASealedChunkThatIsNotUploaded", "the increments wait for the upload of the chunk",
		"increment_writer.go", "name.FirstVersion == next || hasSuccessor", "name.FirstVersion <= next || hasSuccessor")
}
