"""An append on a full disk truncates the log of an idle outbox, which then fails although space is free again.

Input: an unprivileged scanner has an outbox on ext4 with default options, and has sent its entries. A file of root fills the volume,
including the reserved blocks. One append fails, and the file is deleted. The scanner appends and flushes again.
Expected: that append succeeds, since a full disk only fails the append (docs/reference/outbox.md#when-an-outbox-stops).
Actual: the compaction in place truncates the log to 0 bytes and cannot allocate a block again. Every later call fails until the outbox is reopened.

With CASE_CONTROL=1 the volume is not filled. The case needs root, unshare, a loop device and mkfs.ext4."""
import contextlib
import os
import sys

import harness
from outbox_that_filled_btrfs_cannot_send import mount_volume, run_tool

sys.path.insert(0, "python")
from ledgerkv import Client, Outbox, Put, Transaction, load_credentials

SCANNER_USER_ID = 65534


@contextlib.contextmanager
def drop_privileges():
    os.seteuid(SCANNER_USER_ID)
    try:
        yield
    finally:
        os.seteuid(0)


def send_entry(outbox):
    """Returns the error, if there is one."""
    try:
        with drop_privileges():
            outbox.append_transaction(Transaction([Put("photo", b"v" * 5000)]))
            outbox.flush_entries(lambda _: None)
    except OSError as error:
        return error
    return None


def check_behavior():
    harness.require_setup(os.geteuid() == 0, "root", os.geteuid())
    cluster, image_path, volume = harness.start_cluster(1), harness.create_directory("image") / "disk.img", harness.create_directory("volume")
    run_tool("truncate", "-s", "32M", image_path)
    run_tool("mkfs.ext4", "-q", "-b", "4096", image_path)
    mount_volume(volume, "-o", "loop", image_path)
    volume.parent.chmod(0o755)
    os.chown(volume, SCANNER_USER_ID, -1)
    with Client(load_credentials(cluster.config_directory / "admin"), discover_members=False) as client:
        client.commit_transaction(Transaction([Put("started", b"1")]))
        with drop_privileges():
            outbox = Outbox(client, volume / "outbox")
        with outbox:
            harness.require_setup(not (error := send_entry(outbox)), "the first entry is sent", error)
            if not os.environ.get("CASE_CONTROL"):
                run_tool("dd", "if=/dev/zero", f"of={volume / 'filler'}", "bs=4096", check=False)
                harness.require_setup(send_entry(outbox), "an append fails on the full volume", "it succeeds")
                (volume / "filler").unlink()
                run_tool("sync", "-f", volume)
            error = send_entry(outbox)
    return error is None, f"the error is {error!r}, and the log has {(volume / 'outbox/outbox.log').stat().st_size} bytes"


if not os.environ.get("CASE_MOUNT_NAMESPACE") and os.geteuid() == 0:
    os.execvpe("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv], {**os.environ, "CASE_MOUNT_NAMESPACE": "1"})
harness.run_case(check_behavior, "the outbox works once space is free")
