"""Distributed checkpoints where ranks have no disk in common.

DCP has each rank write files of its own, and any rank may need any of them to load. So every disk must get them all.
"""

from __future__ import annotations

import os
import re
import secrets
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

import torch.distributed as dist

from ..errors import BraidError
from ._compat.state_dicts import Save

T = TypeVar("T")
File = tuple[int, str, int]  # the rank that has it, its name and its size

_METADATA = ".metadata"  # which DCP writes last, so a checkpoint that has it is whole
_HIDDEN = ".metadata.braid"
_ACROSS_SITES = "braid-save-"  # begins the id of a save that several sites have made together
_PIECE = 64 << 20


class _Ranks:
    """Those of a group, each with its own path to one checkpoint. One whose disk fails still makes every call, until check()."""

    def __init__(self, folder: Path, group: Any) -> None:
        self.folder, self._group, self.rank, self._failure = folder, group, dist.get_rank(group), ""

    def gather(self, value: T) -> list[T]:
        values = [value] * dist.get_world_size(self._group)
        dist.all_gather_object(values, value, self._group)
        return values

    def broadcast(self, value: T, root: int) -> T:
        """Calls on objects work on any backend."""
        dist.broadcast_object_list(values := [value], group=self._group, group_src=root)
        return values[0]

    def on_disk(self, action: Callable[..., T], *arguments: Any) -> T | None:
        try:
            return None if self._failure else action(*arguments)
        except OSError as error:
            self._failure = f"rank {dist.get_rank()}: {error}"
            return None

    def failure(self) -> str:
        """The first of any rank's."""
        return next(filter(None, self.gather(self._failure)), "")

    def check(self) -> None:
        if failure := self.failure():
            raise BraidError(
                f"the checkpoint {self.folder} could not be loaded, since its ranks have several disks and it cannot be copied "
                f"to them all ({failure}): mend that disk, or use a folder that all share"
            )

    def disks(self) -> list[int]:
        """For each rank, the first that sees the same folder."""
        firsts = [-1] * dist.get_world_size(self._group)
        while -1 in firsts:
            first, own, name = firsts.index(-1), firsts[self.rank], f".braid-{secrets.token_hex(8)}"
            if self.rank == first:
                self.on_disk(lambda: self.folder.mkdir(parents=True, exist_ok=True))
                self.on_disk((self.folder / name).touch)
            marker = self.folder / self.broadcast(name, first)
            firsts = self.gather(first if self.rank == first or (own == -1 and os.path.exists(marker)) else own)
            if self.rank == first:
                self.on_disk(marker.unlink)
        return firsts

    def files(self, own: Callable[[], Iterable[Path]]) -> list[File]:
        """Those that each rank gives, with the metadata last."""
        listed = self.on_disk(lambda: [(self.rank, path.name, path.stat().st_size) for path in own()]) or []
        return sorted((file for each in self.gather(listed) for file in each), key=lambda file: file[1] == _METADATA)

    def copy(self, files: list[File], takes: Callable[[int], bool]) -> None:
        """This rank writes those whose holder it ``takes``. A disk gets the metadata only once it has all the rest."""
        for holder, name, size in files:
            if name == _METADATA:
                self.check()
            self._copy(holder, self.folder / name, size, takes(holder))
        self.check()

    def _copy(self, holder: int, path: Path, size: int, takes: bool) -> None:
        draft, gives, is_whole = path.with_name(f".braid-{self.rank}"), holder == self.rank, True
        if takes:
            self.on_disk(draft.write_bytes, b"")
        for start in range(0, size, _PIECE):
            piece = self.broadcast(self.on_disk(_read, path, start, min(_PIECE, size - start)) if gives else None, holder)
            is_whole &= piece is not None  # or else the holder will tell why
            if takes and is_whole:
                self.on_disk(_append, draft, piece)
        if takes and is_whole:
            self.on_disk(draft.replace, path)
        with suppress(OSError):
            draft.unlink()


def _read(path: Path, start: int, length: int) -> bytes:
    with open(path, "rb") as file:
        piece = os.pread(file.fileno(), length, start)
    if len(piece) != length:
        raise OSError(f"{path} has shrunk")
    return piece


def _append(path: Path, piece: bytes) -> None:
    with open(path, "ab") as file:
        file.write(piece)
        file.flush()
        os.fsync(file)


def save_to_each_disk(folder: Path, group: Any, save: Save) -> Any:
    """Make the save, and give each of the ranks' disks the files that were written to the others.

    Ranks may share a folder and not find that out, so nothing is removed once there is new metadata.
    """
    ranks = _Ranks(folder, group)
    disks = ranks.disks()
    if not any(disks):
        return save.run()
    writes, metadata, hidden, failure = disks[ranks.rank] == ranks.rank, folder / _METADATA, folder / _HIDDEN, ranks.failure()

    def void_earlier() -> None:
        if failure:
            raise OSError(failure)  # which DCP reports as it does any disk's
        metadata.unlink(missing_ok=True)

    def show() -> None:
        with suppress(FileNotFoundError):  # another rank has, in the same folder
            hidden.replace(metadata)

    # A site may die at any point. A disk with a part of this checkpoint, or of an earlier one, must then have no metadata.
    result = save.run_with(void_earlier, lambda: metadata.replace(hidden))
    files = ranks.files(lambda: [*folder.glob(f"__{ranks.rank}_*.distcp"), *[hidden] * (ranks.rank == 0)])
    ranks.copy(files, lambda holder: writes and disks[holder] != ranks.rank)
    if writes:
        ranks.on_disk(show)
    ranks.check()
    return result


def mark_as_across_sites(save: Save) -> None:
    save.identify(f"{_ACROSS_SITES}{secrets.token_hex(8)}")


def refuse_mixed_saves(folder: Path | None, group: Any) -> None:
    """A disk that has missed a save may have an earlier one of its name. Those that each site makes alone may differ."""
    own = None
    with suppress(OSError):  # which DCP will report
        if folder:
            mark = re.search(f"{_ACROSS_SITES}[0-9a-f]{{16}}".encode(), (folder / _METADATA).read_bytes())
            own = folder.name, mark and mark[0]
    firsts: dict[str, tuple[int, bytes | None]] = {}
    for rank, each in enumerate(_Ranks(Path(), group).gather(own)):
        if each and (first := firsts.setdefault(each[0], (rank, each[1])))[1] != each[1]:
            raise BraidError(
                f"ranks {first[0]} and {rank} have different saves as the checkpoint {each[0]}, which would be mixed: "
                "remove the older from each disk that has it, and call braid.torch.fetch_checkpoint()"
            )


def fetch_checkpoint(folder: str | os.PathLike[str]) -> Path | None:
    """Copy the newest distributed checkpoint that any rank has to the disks that lack it, and return its path, if there is one.

    Every rank must call it. The checkpoint is ``folder``, or else the one in it with the greatest number, such as step-500.
    """
    ranks = _Ranks(root := Path(folder), None)
    found = ranks.on_disk(lambda: [*root.glob(_METADATA), *root.glob(f"*/{_METADATA}")]) or []
    names = ranks.gather({str(path.parent.relative_to(root)) for path in found})
    ranks.check()
    if not any(names):
        return None
    newest = max(set().union(*names), key=lambda name: (name == ".", list(map(int, re.findall(r"\d+", name))), name))
    ranks.folder, has_it = root / newest, [newest in each for each in names]
    if not all(has_it):
        writes, is_source = ranks.disks()[ranks.rank] == ranks.rank, has_it.index(True) == ranks.rank
        files = ranks.files(lambda: filter(Path.is_file, ranks.folder.iterdir()) if is_source else [])
        ranks.copy(files, lambda holder: writes and not has_it[ranks.rank])
    return ranks.folder
