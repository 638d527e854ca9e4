"""Reads PEM files as editors save them and shells concatenate them."""

from __future__ import annotations

import base64
import re

# Preserves every byte, since the parts of a concatenated file may differ in their encoding.
PEM_ENCODING = "latin-1"
# PEM is ASCII, so these are byte order marks, the high bytes of UTF-16, and the Ctrl-Z that the Windows copy command appends.
_IGNORED_PATTERN = re.compile(r"[^\x01-\x19\x1b-\x7f]")
_BOUNDARY_TEXT = "(BEGIN|END) ((TRUSTED|X509|RSA|EC|ENCRYPTED) )?(CERTIFICATE|PRIVATE KEY)"
# Also matches a boundary that has lost a part, but not its words within other text.
_BOUNDARY_PATTERN = re.compile(rf"--{_BOUNDARY_TEXT}|\b{_BOUNDARY_TEXT}--|^\W*{_BOUNDARY_TEXT}\W*($|MII)|^-----BEGIN$")


def split_pem_blocks(text: str, file_name: str) -> list[str]:
    """Raises ValueError for a damaged block, which OpenSSL may skip. Lines that start with # and text between blocks are ignored."""
    blocks: list[str] = []
    block_lines: list[str] = []
    for line in map(str.strip, _IGNORED_PATTERN.sub("", text).replace("----------BEGIN", "-----\n-----BEGIN").splitlines()):
        # OpenSSL accepts an empty line only after the headers of an encrypted key.
        if line.startswith("#") or not line and not (block_lines and ":" in block_lines[-1]):
            continue
        if not block_lines and line.startswith("-----BEGIN "):
            block_lines = [line]
        elif block_lines and line.startswith("-----") or _BOUNDARY_PATTERN.search(line):
            if not _is_complete_block(block_lines, line):
                raise ValueError(f"{file_name}: PEM block {len(blocks) + 1} is damaged: expected a BEGIN line, complete base64 data and a matching END line")
            blocks.append("\n".join([*block_lines, line, ""]))
            block_lines = []
        elif block_lines:
            block_lines.append(line)
    if block_lines:
        raise ValueError(f"{file_name}: PEM block {len(blocks) + 1} is damaged: it has no END line")
    return blocks


def _is_complete_block(lines: list[str], end_line: str) -> bool:
    if len(lines) < 2 or end_line != lines[0].replace("BEGIN", "END", 1) or not end_line.endswith("-----"):
        return False
    try:
        encoded = base64.b64decode("".join(word for line in lines[1:] if ":" not in line for word in line.split()), validate=True)
    except ValueError:
        return False
    if lines[0] != "-----BEGIN CERTIFICATE-----":
        return True
    # A certificate has over 127 bytes, so its DER length is in the long form.
    header_size = 2 + (int.from_bytes(encoded[1:2], "big") & 0x7F)
    return len(encoded) == header_size + int.from_bytes(encoded[2:header_size], "big")
