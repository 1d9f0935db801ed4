"""What DiLoCo cannot sync of a model's state. It must be the same at every site, and stay as it is."""

from __future__ import annotations

import io
import pickle
from collections.abc import Mapping
from typing import Any

import torch

from ...errors import BraidError
from .._data._staging import local
from .._models._guard import digest


class _Canonical(pickle.Pickler):
    """Gives equal values the same bytes in every process."""

    def persistent_id(self, value: Any) -> str | None:
        if isinstance(value, torch.Tensor):
            return f"{list(value.shape)} {value.dtype} {digest(value)}"
        return repr(sorted(map(repr, value))) if isinstance(value, (set, frozenset)) else None


def _digest_of(value: Any) -> int:
    pickler = _Canonical(file := io.BytesIO(), protocol=4)
    pickler.fast = True  # no memo, which tells shared objects from equal ones
    pickler.dump(value)
    return digest(file.getvalue())


def _first_difference(one: Mapping[str, Any], other: Mapping[str, Any]) -> str:
    return min((name for name, _ in one.items() ^ other.items()), default="")


class Fixed:
    """The names and shapes of a model's buffers; the values of those that are DTensors; and its modules' extra state.

    Attributes:
        digests: Of those values, by name.
    """

    def __init__(self, model: torch.nn.Module) -> None:
        self._model = model
        self._layout = self._read_layout()
        self.digests: dict[str, int] = {}

    def take(self) -> None:
        """Training begins."""
        self.digests = self._read_digests()

    def check_layout(self) -> None:
        if name := _first_difference(self._layout, layout := self._read_layout()):
            raise BraidError(
                f"the buffer {name} was {self._layout.get(name)} when DiLoCo was made, and is {layout.get(name)} now: "
                "give it its shape before that, as with a forward pass"
            )

    def check(self) -> None:
        self.check_layout()
        if name := _first_difference(self.digests, self._read_digests()):
            raise BraidError(
                f"{name} has changed, and DiLoCo cannot sync it, so the sites would end with different models: "
                "keep it in a plain buffer"
            )

    def compare(self, digests: Mapping[str, int]) -> None:
        """With those of the site that a state has come from."""
        if name := _first_difference(self.digests, {**self.digests, **digests}):
            raise BraidError(
                f"{name} is not the same as at the other sites, and DiLoCo cannot sync it: "
                "make it so, or keep it in a plain buffer"
            )

    def _buffers(self) -> dict[str, torch.Tensor]:
        saved = set(map(id, self._model.state_dict(keep_vars=True).values()))
        return {name: buffer for name, buffer in self._model.named_buffers() if id(buffer) in saved}

    def _read_layout(self) -> dict[str, str]:
        return {name: f"of shape {list(buffer.shape)}" for name, buffer in self._buffers().items()}

    def _read_digests(self) -> dict[str, int]:
        values: dict[str, Any] = {name: buffer for name, buffer in self._buffers().items() if local(buffer) is not buffer}
        for name, module in self._model.named_modules():
            if type(module).get_extra_state is not torch.nn.Module.get_extra_state:
                values[f"the extra state of {name or 'the model'}"] = module.get_extra_state()
        return {name: _digest_of(value) for name, value in values.items()}
