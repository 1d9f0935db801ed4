"""What no state_dict() holds stops no right script, and lets no wrong one go on. See sites.py."""

# ruff: noqa: F811 (the fixture is imported)

import os

import pytest
import torch
import torch.distributed as dist
from sites import Trainer, ddp, failed, loss_on, network, sites  # noqa: F401
from test_diloco import Learner
from test_elastic_state import Held

import braid.torch
from braid.torch.elastic._values import Reader


def relaunch_north(sites, script, *names, **arguments):
    sites.launch(script, *names, **arguments)
    sites.wait("there")
    sites.kill("north")
    sites.launch(script, "north", **arguments)


def stopping(rank, at):
    return lambda attempt: rank.site == "north" and getattr(attempt, "iteration", attempt) == at and rank.stop_once("there")


class Scaled(torch.nn.Sequential):
    """It also notes something of its site's own."""

    def __init__(self):
        super().__init__(*network())
        self.scale = 1.0

    def forward(self, x):
        self.last_input = float(x.sum())
        return super().forward(x) * self.scale


def one_process(scale_at, count):
    trainer = Trainer(Scaled())
    for iteration in range(count):
        trainer.model.scale = scale_at(iteration)
        trainer.optimizer.zero_grad()
        (sum(loss_on(trainer.model, iteration, rank) for rank in range(3)) / 3).backward()
        trainer.optimizer.step()
    return trainer


class Cached(torch.nn.Sequential):
    """Its first pass fills a table, which is the same at every site."""

    def __init__(self):
        super().__init__(*network())
        self.register_buffer("table", torch.empty(0), persistent=False)

    def forward(self, x):
        if len(self.table) < len(x):
            self.table = torch.arange(len(x)).cos()[:, None]
        return super().forward(x * self.table)


def with_a_cache(rank, at, min_sites, diloco):
    if diloco:
        return Learner(ddp(Cached())).join(min_sites).train(6, stopping(rank, at))
    return Trainer(ddp(Cached())).join(min_sites).train(6, stopping(rank, at))


@pytest.mark.parametrize(("at", "min_sites", "diloco"), [(1, 3, False), (5, 2, False), (4, 2, True)])
def test_a_site_may_return_before_it_has_filled_a_cache(sites, at, min_sites, diloco):
    relaunch_north(sites, with_a_cache, at=at, min_sites=min_sites, diloco=diloco)
    assert sites.result()


def by_epoch(rank):
    trainer = Trainer(ddp(module := Scaled())).join(3)
    for epoch in range(3):
        module.scale = 0.5**epoch
        for attempt in trainer.elastic.attempts(2 * (epoch + 1), epoch=epoch):
            stopping(rank, 2)(attempt)
            trainer.take(attempt)
    return trainer.weights()


def test_an_attribute_may_be_set_between_loops(sites):
    relaunch_north(sites, by_epoch)
    assert sites.result() == pytest.approx(one_process(lambda iteration: 0.5 ** (iteration // 2), 6).weights(), abs=1e-4)


def halved_once(iteration):
    return 0.5 if iteration else 1.0


def resumed_at_east(rank, is_declared):
    trainer = Trainer(ddp(module := Scaled()))
    trainer.join(3, **({"attributes": braid.torch.Attributes(module, "scale")} if is_declared else {}))
    trainer.elastic.ignore("last_input")  # one site cannot show that it is each site's own
    if rank.site == "east":
        saved = one_process(halved_once, 2)
        module.load_state_dict(saved.model.state_dict())
        trainer.optimizer.load_state_dict(saved.optimizer.state_dict())
        module.scale, trainer.elastic.iteration = saved.model.scale, 2
    for attempt in trainer.elastic.attempts(4, epoch=0):
        trainer.take(attempt)
    return trainer.weights()


@pytest.mark.parametrize("is_declared", [True, False])
def test_sites_without_the_checkpoint_have_what_was_restored_with_it_or_stop(sites, is_declared):
    sites.launch(resumed_at_east, is_declared=is_declared)
    if is_declared:
        assert sites.result() == pytest.approx(one_process(halved_once, 4).weights(), abs=1e-4)
    else:
        assert failed(sites.ends("west", "north"), "BraidError", "braid.torch.Attributes(model, 'scale')")


def in_two_sites(rank):
    os.environ["BRAID_SITES"] = "east,north"
    return Trainer(ddp(Scaled())).join(2).train(4, stopping(rank, 2))


def test_what_was_each_sites_own_stays_so_with_one_member_left(sites):
    relaunch_north(sites, in_two_sites, "east", "north")
    assert sites.result("east", "north")


def in_each_ranks_order(rank):
    trainer = Trainer().join(3, held=(held := Held({})))
    for attempt in trainer.elastic.attempts(4):
        stopping(rank, 2)(attempt)
        if attempt.iteration == 0:
            held.load_state_dict({name: torch.tensor(ord(name)) for name in "ab"[:: 1 - 2 * dist.get_rank()]})
        trainer.take(attempt)
    return {name: int(value) for name, value in held.state_dict().items()}


def test_ranks_may_fill_a_dict_in_different_orders(sites):
    relaunch_north(sites, in_each_ranks_order, hosts=(0, 1))
    assert sites.result() == {"a": 97, "b": 98}


def beside_another_of_its_name(rank):
    trainer = Trainer(ddp(module := Scaled())).join(3)
    for attempt in trainer.elastic.attempts(4):
        module.scale, module[0].scale = 0.9 * module.scale, trainer.elastic.rank
        stopping(rank, 2)(attempt)
        trainer.take(attempt)


def test_one_of_another_class_that_is_each_sites_own_hides_nothing(sites):
    relaunch_north(sites, beside_another_of_its_name)
    assert failed(sites.ends("north"), "BraidError", "braid.torch.Attributes(model, 'scale')")


def read(model):
    return {name: repr(value) for name, value in Reader().read([model]).items()}


def test_what_transformers_notes_of_a_checkpoint_is_not_compared(tmp_path):
    from transformers import LlamaConfig, LlamaForCausalLM

    config = LlamaConfig(vocab_size=8, hidden_size=8, intermediate_size=8, num_hidden_layers=1, num_attention_heads=2)
    model = LlamaForCausalLM(config)
    before = read(model)
    model.generate(torch.zeros(1, 2, dtype=torch.long), max_new_tokens=2, output_hidden_states=True)
    model.save_pretrained(tmp_path)
    assert before == read(model) == read(LlamaForCausalLM.from_pretrained(tmp_path).train())


def compiled(rank):
    layers = network()
    torch.nn.utils.spectral_norm(layers[0])  # which works out an attribute in each pass
    trainer = Trainer(ddp(layers))
    trainer.model = torch.compile(trainer.model, backend="eager")
    return trainer.join(3).train(4, stopping(rank, 2))


def test_what_pytorch_sets_in_a_pass_stops_no_return(sites):
    relaunch_north(sites, compiled)
    assert sites.result()
