"""The encodings of the section "Notation", and strict JSON and base64."""

import base64
import json
from collections.abc import Collection
from typing import Any

HASH_SIZE = 32
JSONObject = dict[str, Any]


class CheckError(Exception):
    """A rule of the format is violated."""


def require_that(condition: bool, message: str) -> None:
    if not condition:
        raise CheckError(message)


def require_equal(name: str, actual: object, expected: object) -> None:
    if actual != expected:
        actual, expected = (value.hex() if isinstance(value, bytes) else value for value in (actual, expected))
        raise CheckError(f"{name} is {actual!r}, expected {expected!r}")


def require_range(name: str, value: object, minimum: int, maximum: int = 2**64 - 1) -> int:
    if type(value) is not int or not minimum <= value <= maximum:
        raise CheckError(f"{name} is {value!r}, expected an integer from {minimum} to {maximum}")
    return value


def _compute_crc_table_entry(value: int) -> int:
    for _ in range(8):
        value = value >> 1 ^ (0x82F63B78 if value & 1 else 0)
    return value


_CRC_TABLE = [_compute_crc_table_entry(index) for index in range(256)]


def compute_crc(data: bytes) -> bytes:
    value = 0xFFFFFFFF
    for byte in data:
        value = _CRC_TABLE[(value ^ byte) & 0xFF] ^ value >> 8
    return encode_u32(value ^ 0xFFFFFFFF)


def append_crc(data: bytes) -> bytes:
    return data + compute_crc(data)


def encode_u32(value: int) -> bytes:
    return value.to_bytes(4, "little")


def encode_u64(value: int) -> bytes:
    return value.to_bytes(8, "little")


def decode_integer(data: bytes) -> int:
    return int.from_bytes(data, "little")


class BodyReader:
    """Reads the fields of a record's body in order."""

    def __init__(self, body: bytes) -> None:
        self._body = body
        self._offset = 0

    def read_fixed(self, size: int) -> bytes:
        start, self._offset = self._offset, self._offset + size
        require_that(self._offset <= len(self._body), "the body ends inside a field")
        return self._body[start : self._offset]

    def read_u8(self) -> int:
        return self.read_fixed(1)[0]

    def read_varint(self) -> int:
        value = 0
        for shift in range(0, 70, 7):
            byte = self.read_u8()
            value |= (byte & 0x7F) << shift
            if byte < 0x80:
                require_that(byte != 0 or shift == 0, "a varint is not in its shortest encoding")
                return require_range("a varint", value, 0)
        raise CheckError("a varint has more than 10 bytes")

    def read_bytes(self) -> bytes:
        return self.read_fixed(self.read_varint())

    def read_rest(self) -> bytes:
        return self.read_fixed(len(self._body) - self._offset)


def decode_text(name: str, data: bytes) -> str:
    try:
        return data.decode()
    except UnicodeDecodeError as error:
        raise CheckError(f"{name} is not UTF-8") from error


def decode_base64(name: str, text: str) -> bytes:
    try:
        data = base64.b64decode(text, validate=True)
    except ValueError as error:
        raise CheckError(f"{name} is not base64") from error
    require_that(base64.b64encode(data).decode() == text, f"{name} is not canonical base64")
    return data


def decode_hash(name: str, text: object) -> bytes:
    if not isinstance(text, str):
        raise CheckError(f"{name} is not a string")
    data = decode_base64(name, text)
    require_equal(f"the size of {name}", len(data), HASH_SIZE)
    return data


def _build_object(pairs: list[tuple[str, Any]]) -> JSONObject:
    result = dict(pairs)
    require_that(len(result) == len(pairs), "a JSON object has a duplicate field")
    return result


def parse_json(data: bytes) -> object:
    try:
        return json.loads(data.decode(), object_pairs_hook=_build_object)
    except (ValueError, RecursionError) as error:
        raise CheckError(f"invalid JSON: {error}") from error


def check_fields(value: object, types: dict[str, type], optional: Collection[str] = ()) -> JSONObject:
    """Returns value, a JSON object with exactly the fields of types, in the order of types."""
    if not isinstance(value, dict):
        raise CheckError(f"expected a JSON object with the fields {list(types)}")
    present = [name for name in types if name in value or name not in optional]
    require_equal("the set of JSON fields", sorted(value), sorted(present))
    for name in present:
        require_equal(f"the type of the field {name}", type(value[name]).__name__, types[name].__name__)
    return {name: value[name] for name in present}
