"""A file system image in a private mount namespace. btrfs returns EIO for a block with a wrong checksum, as any file system does for a bad sector."""
import os
import shutil
import subprocess
import sys

import harness

BLOCK_BYTES = 4096
IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"


def enter_mount_namespace():
    if not os.environ.get("CASE_MOUNT_NAMESPACE") and os.geteuid() == 0:
        os.execvpe("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv], {**os.environ, "CASE_MOUNT_NAMESPACE": "1"})


def run_tool(*command):
    result = subprocess.run([str(word) for word in command], capture_output=True, text=True)
    harness.require_setup(result.returncode == 0, f"exit status 0 from {command[0]}", result.stderr)


class DiskImage:
    def __init__(self, file_system="btrfs"):
        harness.require_setup(os.geteuid() == 0 and shutil.which("mkfs." + file_system), f"root and mkfs.{file_system}", "one is missing")
        self.image_path, self.directory = harness.create_directory("image") / "disk.img", harness.create_directory("disk")
        run_tool("truncate", "-s", "256M", self.image_path)
        run_tool("mkfs." + file_system, "-q", self.image_path)
        self.mount_image()
        harness._cleanup_stack.callback(subprocess.run, ["umount", "-l", self.directory])

    def mount_image(self):
        run_tool("mount", "-o", "loop", self.image_path, self.directory)

    def unmount_image(self):
        run_tool("umount", self.directory)

    def damage_block(self, path, block_index):
        """Inverts the first byte of a block of path in the image. The control inverts it through the file, which stays readable."""
        if IS_CONTROL:
            return harness.invert_byte(path, block_index * BLOCK_BYTES)
        block = path.read_bytes()[block_index * BLOCK_BYTES:][:BLOCK_BYTES]
        harness.require_setup(len(block) == BLOCK_BYTES, f"{path.name} has block {block_index}", f"{path.stat().st_size} bytes")
        self.unmount_image()
        image = self.image_path.read_bytes()
        harness.require_setup((offset := image.find(block)) >= 0, "the block is in the image", "no match")
        while offset >= 0:
            harness.invert_byte(self.image_path, offset)
            offset = image.find(block, offset + BLOCK_BYTES)
        self.mount_image()


def import_random_rows(cluster, prefix, row_count):
    """The values occupy whole blocks also after compression."""
    cluster.run_client("import", "-", input_text="key,value\n" + "".join(f"{prefix}/{index},{os.urandom(100).hex()}\n" for index in range(row_count)))
