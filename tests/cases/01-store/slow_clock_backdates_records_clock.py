"""Shifts CLOCK_REALTIME of one running child process, as if it ran on a host with a wrong clock (Linux, x86-64).

Linux has no namespace for the wall clock. The program stays unchanged: only the process's private copy of the kernel's vDSO is edited."""
import os
import signal
import struct
import time

import harness

STUB_BYTES = 64


def find_symbol_offset(image, name):
    section_offset, = struct.unpack_from("<Q", image, 0x28)
    sections = [struct.unpack_from("<IIQQQQIIQQ", image, section_offset + 64 * index) for index in range(struct.unpack_from("<H", image, 0x3C)[0])]
    symbols = next(section for section in sections if section[1] == 11)  # SHT_DYNSYM
    for offset in range(symbols[4], symbols[4] + symbols[5], 24):
        name_offset, _, _, _, value, _ = struct.unpack_from("<IBBHQQ", image, offset)
        if image[sections[symbols[6]][4] + name_offset:].startswith(name + b"\0"):
            return value
    raise OSError(f"the vDSO has no symbol {name}")


def find_vdso_mapping(process_id: int) -> str | None:
    with open(f"/proc/{process_id}/maps") as maps:
        return next((line for line in maps if "[vdso]" in line), None)


def set_clock_offset(process_id, offset_seconds):
    """Makes clock_gettime(CLOCK_REALTIME) of process_id return the true time plus offset_seconds."""
    # Popen returns during execve, which maps the vDSO later.
    mapping = harness.wait_until(lambda: find_vdso_mapping(process_id), 10, 0.001)
    harness.require_setup(mapping, f"process {process_id} maps a vDSO within 10 s", "no such mapping")
    start, end = (int(text, 16) for text in mapping.split()[0].split("-"))
    seconds, nanoseconds = divmod(round(offset_seconds * 10**9), 10**9)
    # mov eax, 228; syscall; test edi, edi; jnz end; add qword [rsi], seconds; add qword [rsi+8], nanoseconds
    stub = bytes.fromhex("b8e4000000" "0f05" "85ff" "7524" "488106") + struct.pack("<i", seconds) + bytes.fromhex("48814608") + struct.pack("<i", nanoseconds)
    # cmp qword [rsi+8], 1e9; jb end; sub qword [rsi+8], 1e9; inc qword [rsi]; end: ret
    stub += bytes.fromhex("48817e0800ca9a3b" "720b" "48816e0800ca9a3b" "48ff06" "c3")
    with open(f"/proc/{process_id}/mem", "r+b", buffering=0) as memory:
        image = os.pread(memory.fileno(), end - start, start)
        entry_offset, stub_offset = find_symbol_offset(image, b"__vdso_clock_gettime"), len(image) - STUB_BYTES
        if any(image[stub_offset:]) and image[stub_offset:stub_offset + 14] != stub[:14]:
            raise OSError(f"the last {STUB_BYTES} bytes of the vDSO are in use")
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(0.005)
        os.pwrite(memory.fileno(), stub, start + stub_offset)
        os.pwrite(memory.fileno(), b"\xe9" + struct.pack("<i", stub_offset - entry_offset - 5), start + entry_offset)
        os.kill(process_id, signal.SIGCONT)
