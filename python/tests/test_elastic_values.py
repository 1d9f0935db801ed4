"""Every kind of value in an elastic job's state is handed over, and compared. See sites.py."""

# ruff: noqa: F811 (the fixture is imported)

import pickle

import numpy as np
import pytest
import torch
from conftest import SITES
from sites import Trainer, ddp, failed, fsdp, network, sites  # noqa: F401
from test_elastic_state import Forgetful, Held, relaunch_north
from torch.distributed.tensor.placement_types import _StridedShard

from braid.torch.elastic._packed import Packed, joined, unpack
from braid.torch.elastic._state import _digests

PAIRS = {
    "set": ({"a", "b", (1, 2)}, {"a", "b", (1, 3)}),
    "complex": (1j, 2j),
    "bytes": (b"one", b"two"),
    "dtype": (torch.float16, torch.bfloat16),
    "key": ({"a": 1}, {"b": 1}),
    "NumPy scalar": (np.float32(1), np.float32(2)),
    "NumPy array": (np.zeros(2000), np.eye(1, 2000, 1000)[0]),
}


@pytest.mark.parametrize("kind", PAIRS)
def test_values_that_differ_have_other_digests(kind):
    one, other = ([number for _, number in _digests({"held": value})] for value in PAIRS[kind])
    assert one != other


def test_the_order_of_a_set_or_of_an_arrays_memory_does_not_count():
    one, other, matrix = {0, 8}, {8, 0}, np.arange(6).reshape(2, 3)
    assert list(one) != list(other)
    assert _digests({"set": one, "array": matrix}) == _digests({"set": other, "array": np.asfortranarray(matrix)})


def test_values_arrive_as_they_were_and_what_the_script_has_allowed_stays_so():
    values = [*PAIRS.values(), b"", set(), np.empty(0), {np.int64(3): np.bool_(True)}, np.random.RandomState(0).get_state()]
    values += [b"one", bytearray(b"one")]
    with torch.serialization.safe_globals([np.ndarray]):
        allowed = set(torch.serialization.get_safe_globals())
        arrived, _ = next(unpack(joined([Packed(values, {})])))
        assert set(torch.serialization.get_safe_globals()) == allowed
    np.testing.assert_equal(arrived, values)
    assert _digests({"values": arrived}) == _digests({"values": values})


def drifting(rank, kind):
    held = Held(PAIRS[kind][0])
    Trainer().join(3, held=held).train(2, lambda attempt: held.load_state_dict(PAIRS[kind][rank.site == "north"]))


@pytest.mark.parametrize("kind", ["NumPy array", "bytes"])
def test_sites_whose_values_differ_are_told(sites, kind):
    sites.launch(drifting, kind=kind)
    assert failed(sites.ends(), "DivergedError", "held at north")


def loading_badly(rank):
    Trainer().join(2, held=Forgetful(PAIRS["set"][rank.site == "north"])).train(2)


def test_a_site_that_does_not_load_its_set_stops(sites):
    sites.launch(loading_badly)
    assert failed(sites.ends("north"), "BraidError", "held is not what east saved")


def with_a_rate_from_numpy(rank):
    """It is a Python number at the start."""
    trainer = Trainer()
    schedule = torch.optim.lr_scheduler.LambdaLR(trainer.optimizer, lambda step: np.cos(step / 4) if step else 1.0)
    for attempt in trainer.join(3, schedule=schedule).elastic.attempts(4):
        if rank.site == "north" and attempt.iteration == 2:
            rank.stop_once("there")
        if trainer.take(attempt):
            schedule.step()
    return schedule.get_last_lr(), trainer.weights()


def test_a_site_returns_though_numpy_has_worked_out_the_rate(sites):
    relaunch_north(sites, with_a_rate_from_numpy)
    assert sites.result("north")[0] == [0.01 * np.cos(1)] and sites.result()


def test_nor_does_the_padding_of_an_array():
    one, other = (np.frombuffer(bytes([1, pad, 2, 2]), np.dtype("u1,u2", align=True)) for pad in (0, 1))
    assert _digests({"array": one}) == _digests({"array": other}) != _digests({"array": np.zeros_like(one)})


class Pickled(Held):
    def state_dict(self):
        return pickle.dumps(self.value)

    def load_state_dict(self, value):
        self.value = pickle.loads(value)


def with_a_pickled_part(rank, start, ignored=("part",)):
    """A pickle names a tensor's memory by its address, and tells a string that is shared from one that is equal."""
    trainer, part = Trainer(), Pickled({"count": start, "seen": {}})
    trainer.join(3, part=part).elastic.ignore(*ignored)
    for attempt in trainer.elastic.attempts(5):
        if rank.site == "north" and attempt.iteration == 2:
            rank.stop_once("there")
        if trainer.take(attempt):
            part.value["count"] += 1
            part.value["seen"]["web"], part.value["last"] = attempt.iteration, "web"
    return int(part.value["count"]), trainer.weights()


@pytest.mark.parametrize("start", [0, torch.tensor(0)], ids=["strings", "tensor"])
def test_a_site_returns_though_equal_states_pickle_differently(sites, start):
    relaunch_north(sites, with_a_pickled_part, start=start)
    assert sites.result()[0] == 5


def test_bytes_that_differ_say_how_to_allow_that(sites):
    sites.launch(with_a_pickled_part, start=torch.tensor(0), ignored=())
    assert failed(sites.ends(), "BraidError", "call ignore('part')")


def test_the_placement_of_fsdp_under_tensor_parallelism_travels():
    """PyTorch 2.11 does not allow it by itself."""
    placement, allowed = _StridedShard(0, split_factor=2), set(torch.serialization.get_safe_globals())
    assert next(unpack(joined([Packed(placement, {})])))[0] == placement
    assert set(torch.serialization.get_safe_globals()) == allowed


def with_a_quantized_layer(rank):
    model = network()
    torch.manual_seed(SITES.index(rank.site))
    base = torch.ao.quantization.quantize_dynamic(torch.nn.Sequential(torch.nn.Linear(8, 8)))
    values = [(1.0, 0.5), (2.0, 0.5), (2.0, 1.0)]  # the first and the last have the same integers
    digests = {_digests({"q": torch.quantize_per_tensor(torch.tensor([x]), scale, 0, torch.qint8)})[0] for x, scale in values}
    weights = Trainer(ddp(torch.nn.Sequential(base, model))).join(3).train(2)
    return len(digests), base[0].weight().dequantize().tolist(), weights


def test_a_quantized_layer_is_handed_over_and_compared(sites):
    sites.launch(with_a_quantized_layer)
    assert sites.result()[0] == 3


def with_a_quantized_buffer(rank):
    model = network()
    model.register_buffer("table", torch.quantize_per_tensor(torch.ones(4), 0.5, 0, torch.qint8))
    with pytest.raises(TypeError, match="quantized buffer"):
        Trainer(fsdp(model)).join(3).train(2)
    return True


def test_a_quantized_buffer_is_refused(sites):
    sites.launch(with_a_quantized_buffer)
    assert sites.result()
