"""A GPU's staging, on a machine that has none."""

import torch

from braid.torch._data import _staging


class Arrival(_staging.Arrival):
    """A result lands in memory of its own, as on a GPU, so a range that is never copied there shows."""

    def __init__(self, shared, dtype, device):
        super().__init__(shared, dtype, device)
        self._source, self.tensor = self.tensor, torch.empty_like(self.tensor)
        _staging.raw(self.tensor).fill_(0x7B)

    def copy_out(self, start, stop):
        _staging.raw(self.tensor)[start:stop] = _staging.raw(self._source)[start:stop]
