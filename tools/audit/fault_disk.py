"""An ext4 file system in an image file, which loses its unsynced writes in a power cut."""

import fcntl
import os
import struct
import subprocess
import time
from pathlib import Path

IMAGE_BYTES = 8 << 30
# From linux/fs.h and linux/ext4.h.
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
UNMOUNT_TIMEOUT_SECONDS = 60


class Disk:
    """It needs root, and should be in a mount namespace that ends with the run."""

    def __init__(self, path: Path) -> None:
        self.path, self.image_path = path, path.with_suffix(".image")
        path.mkdir()
        with self.image_path.open("wb") as image:
            image.truncate(IMAGE_BYTES)
        subprocess.run(["mkfs.ext4", "-q", "-J", "size=16", self.image_path], check=True)
        self.mount()

    def mount(self) -> None:
        # Without a periodic journal commit, only a sync makes a change durable.
        options = "loop,noinit_itable,commit=600"
        subprocess.run(["mount", "-o", options, self.image_path, self.path], check=True)

    def unmount(self) -> None:
        """Retry while a child between its fork and its exec has a descriptor of this process."""
        deadline = time.monotonic() + UNMOUNT_TIMEOUT_SECONDS
        while subprocess.run(["umount", "-q", self.path], check=False).returncode:
            if time.monotonic() > deadline:
                raise TimeoutError(f"{self.path} is busy for {UNMOUNT_TIMEOUT_SECONDS} s")
            time.sleep(0.05)

    def sync(self) -> None:
        subprocess.run(["sync", "--file-system", self.path], check=True)

    def cut_power(self) -> None:
        """Stop all writes, without a flush of the journal or the page cache."""
        if not os.path.ismount(self.path):
            raise RuntimeError(
                f"{self.path} is not mounted, so the ioctl would stop the host's filesystem"
            )
        descriptor = os.open(self.path, os.O_RDONLY)
        try:
            flags = struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH)
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, flags)
        finally:
            os.close(descriptor)

    def remount(self) -> None:
        self.unmount()
        self.mount()

    def close(self) -> None:
        self.unmount()
        self.image_path.unlink()
