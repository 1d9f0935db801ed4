"""A state that is larger than the memory which it passes through."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from conftest import each

import braid
from braid.torch.elastic._packed import Packed, joined, unpack


def test_tensors_come_back_as_they_were():
    torch.manual_seed(0)
    image, complex_row = torch.randn(2, 3, 4, 5), torch.randn(3, dtype=torch.complex64)
    plain = [image, image.to(memory_format=torch.channels_last), image[1], image.bfloat16().mT, image > 0, torch.tensor(3)]
    odd = [image[:, 1], image[:0], torch.ones(1).expand(4), complex_row.conj(), image.to_sparse()]
    tensors = dict(enumerate(plain + odd))
    packed = Packed("described", tensors)
    data = joined([packed])
    ((description, got),) = unpack(data)
    data[:] = 0
    assert description == "described" and packed.size == sum(piece.size for piece in packed.pieces())
    torch.testing.assert_close(got, tensors, rtol=0, atol=0)
    assert [got[i].stride() for i in range(len(plain))] == [tensor.stride() for tensor in plain]


@pytest.mark.parametrize("size", [0, 1000, 3000, 10_001])
def test_a_state_passes_through_a_window(team, monkeypatch, size):
    monkeypatch.setattr(braid.job, "_STATE_WINDOW", 1000)
    state = np.random.default_rng(0).integers(256, size=size, dtype=np.uint8)
    east, *members = team.join(min_sites=2, patience=60)
    each(braid.Job.barrier, [east, *members])

    def cut_short():
        yield ~state[: size // 2]
        raise KeyboardInterrupt

    def step(job):
        job.barrier()
        if job.state_wanted:
            with pytest.raises(KeyboardInterrupt):
                job._share_pieces([size], cut_short())
            job._share_pieces([size], np.split(state, [7, 7, 2500]))

    with ThreadPoolExecutor() as pool:
        fetched = pool.submit(east.catch_up)
        while not fetched.done():
            each(step, members)
    assert np.array_equal(fetched.result(), state)


@pytest.mark.parametrize(
    "call, fields", [("share_state", {"rest": 1 << 60}), ("share_state", {"rest": -1}), ("take_state", {"offset": 1})]
)
def test_a_piece_that_cannot_be_is_refused(team, call, fields):
    jobs = team.join(min_sites=2)
    with pytest.raises(braid.BraidError, match="bytes"):
        jobs[0]._connection.call(call, 60, **fields)
    each(braid.Job.barrier, jobs)
