# A detached chunk is not uploaded without authentication

A lead from a model's reading of the code: `archiveDetachedChunk` skips the Merkle check if the archive has an attestation of the chunk. A model developer found no bug, also by reading.

In that branch, the upload fails unless the file has the attested size and SHA-256, and `readAttestation` has verified the member's signature.
A member signs only the digest of bytes that it wrote from committed records (`FindAttestation`), or that its Merkle tree has authenticated (`CopyVerifiedChunk`, `AuthenticateCopy`).
The uploaded bytes are therefore those that the signer itself would have uploaded.

A required Merkle check would refuse a last copy whose successor is lost too, since the path to the node's tree crosses that chunk.

`archive/TestDetachedLastCopyIsArchivedOnlyIfAuthentic` shows that an altered file is refused with and without an attestation.
