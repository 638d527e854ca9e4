"""The Merkle tree of RFC 6962 and its proofs."""

from collections.abc import Sequence
from hashlib import sha256

from codec import require_equal, require_that


def hash_leaf(body: bytes) -> bytes:
    return sha256(b"\x00" + body).digest()


def hash_node(left: bytes, right: bytes) -> bytes:
    return sha256(b"\x01" + left + right).digest()


class CompactRange:
    """The roots of a tree's complete subtrees, largest first."""

    def __init__(self, size: int = 0, hashes: Sequence[bytes] = ()) -> None:
        self.size = size
        self.hashes = list(hashes)

    def append_leaf(self, leaf_hash: bytes) -> None:
        remaining_bits = self.size
        while remaining_bits & 1:
            leaf_hash = hash_node(self.hashes.pop(), leaf_hash)
            remaining_bits >>= 1
        self.hashes.append(leaf_hash)
        self.size += 1

    def compute_root(self) -> bytes:
        """Requires size >= 1."""
        root = self.hashes[-1]
        for left in reversed(self.hashes[:-1]):
            root = hash_node(left, root)
        return root


def _compute_left_size(size: int) -> int:
    return 1 << ((size - 1).bit_length() - 1)


def compute_inclusion_root(leaf_hash: bytes, index: int, size: int, proof: Sequence[bytes]) -> bytes:
    """Returns the root that proof implies. Requires 0 <= index < size."""
    if size == 1:
        require_equal("the number of unused hashes in inclusion_proof", len(proof), 0)
        return leaf_hash
    require_that(len(proof) > 0, "inclusion_proof has too few hashes")
    left_size = _compute_left_size(size)
    if index < left_size:
        return hash_node(compute_inclusion_root(leaf_hash, index, left_size, proof[:-1]), proof[-1])
    return hash_node(proof[-1], compute_inclusion_root(leaf_hash, index - left_size, size - left_size, proof[:-1]))


def compute_prefix_roots(leaf_hash: bytes, index: int, size: int, proof: Sequence[bytes]) -> dict[int, bytes]:
    """Returns the root of each prefix that a valid inclusion proof determines, by its size."""
    if size == 1:
        return {1: leaf_hash}
    left_size = _compute_left_size(size)
    if index < left_size:
        left_roots = compute_prefix_roots(leaf_hash, index, left_size, proof[:-1])
        return left_roots | {size: hash_node(left_roots[left_size], proof[-1])}
    right_roots = compute_prefix_roots(leaf_hash, index - left_size, size - left_size, proof[:-1])
    return {left_size: proof[-1]} | {left_size + count: hash_node(proof[-1], root) for count, root in right_roots.items()}


def compute_consistency_roots(
    old_root: bytes | None, old_size: int, new_size: int, proof: Sequence[bytes]
) -> tuple[bytes, bytes]:
    """Returns the old and the new root that proof implies. Requires 0 < old_size <= new_size.

    old_root is None in a subtree that does not start at the first leaf.
    """
    if old_size == new_size:
        require_equal("the number of remaining hashes in consistency_proof", len(proof), int(old_root is None))
        root = old_root or proof[0]
        return root, root
    require_that(len(proof) > 0, "consistency_proof has too few hashes")
    left_size = _compute_left_size(new_size)
    if old_size <= left_size:
        old, new = compute_consistency_roots(old_root, old_size, left_size, proof[:-1])
        return old, hash_node(new, proof[-1])
    old, new = compute_consistency_roots(None, old_size - left_size, new_size - left_size, proof[:-1])
    return hash_node(proof[-1], old), hash_node(proof[-1], new)
