"""Under DiLoCo a frozen layer comes to rest, and one that is not synced cannot change in silence. See sites.py."""

# ruff: noqa: F811 (the fixture is imported)

import functools
import random
import re

import pytest
import torch
import torch.distributed.checkpoint as dcp
from conftest import SITES
from sites import failed, fsdp, loss_on, sites  # noqa: F401
from test_diloco import INNER_STEPS, INTERVAL, Learner, alone, network
from test_elastic_state import relaunch_north
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.tensor import Replicate, Shard, distribute_tensor

import braid.torch
from braid.torch.elastic._frozen import _layout

DECAYING = functools.partial(torch.optim.SGD, lr=0.7, momentum=0.9, weight_decay=0.01)


def first_layer(learner):
    layer = learner.model[0].weight.detach()
    return (layer.full_tensor() if hasattr(layer, "full_tensor") else layer).tolist()


def freezing(rank, at, wrap=torch.nn.Module.cpu, **settings):
    """The layer after the two syncs that follow, and at the end."""
    learner, rests_at, seen = Learner(wrap(network())).join(**settings), at + 3 * INNER_STEPS, []

    def after(iteration):
        learner.model[0].requires_grad_(iteration < at)
        if iteration == rests_at:
            seen.append(first_layer(learner))

    learner.train(rests_at + 2 * INNER_STEPS, after)
    return seen[0], first_layer(learner)


@pytest.mark.parametrize("seed", range(4))
def test_a_layer_that_is_frozen_amid_the_run_comes_to_rest(sites, seed):
    draw = random.Random(seed)
    settings = {"at": draw.randrange(2 * INNER_STEPS), "delay": draw.randint(0, INTERVAL), "keep": draw.choice([0, 0.5, 0.9])}
    kinds = [{}, {"wrap": fsdp, "hosts": (0, 1)}, {"options": {"codec": "int4"}}, {"outer": DECAYING}]
    sites.launch(freezing, **settings, **kinds[seed])
    at_rest, at_the_end = sites.result()
    assert at_rest == at_the_end != network()[0].weight.tolist()


def returning(rank):
    learner, seen = Learner(network()).join(options={"patience": 5}), []  # the members share their state once that has passed
    for iteration in learner.diloco.iterations(7 * INNER_STEPS):
        learner.model[0].requires_grad_(iteration < INNER_STEPS)
        learner.learn(iteration, [learner.diloco.rank])
        if iteration == 4 * INNER_STEPS:
            seen.append(first_layer(learner))
            if rank.site == "north":
                rank.stop_once("there")
    return all(layer == first_layer(learner) for layer in seen), learner.weights()


def test_it_stays_at_rest_when_a_site_returns(sites):
    relaunch_north(sites, returning)
    assert sites.result()[0]


def thawing(rank, is_frozen_first):
    learner, seen = Learner(network()), []
    learner.model[0].requires_grad_(not is_frozen_first)
    learner.join(outer=DECAYING).model[0].requires_grad_(False)

    def after(iteration):
        if iteration == 2 * INNER_STEPS:
            seen.append(first_layer(learner))
            learner.model[0].requires_grad_(True)

    learner.train(4 * INNER_STEPS, after)
    return seen[0], first_layer(learner)


def test_a_layer_that_is_frozen_after_diloco_is_made_stays_until_it_is_trained(sites):
    sites.launch(thawing, is_frozen_first=False)
    while_frozen, at_the_end = sites.result()
    assert network()[0].weight.tolist() == while_frozen != at_the_end


def test_one_that_was_frozen_before_cannot_be_trained_and_the_error_says_why(sites):
    sites.launch(thawing, is_frozen_first=True)
    assert failed(sites.ends(), "DivergedError", "was frozen when DiLoCo was made")


def taking_turns(rank, at):
    """As a GAN's critic is, the layer is frozen between iterations."""
    learner = Learner(network()).join()
    for iteration in learner.diloco.iterations(26):
        learner.model[0].requires_grad_(True)
        learner.learn(iteration, [learner.diloco.rank])
        learner.model[0].requires_grad_(rank.site not in at)
    return learner.weights()


@pytest.mark.parametrize("at", [SITES, SITES[:1]])
def test_a_layer_that_is_frozen_only_between_its_steps_is_trained_as_any_other(sites, at):
    sites.launch(taking_turns, at=at)
    assert sites.result() == alone(26)


def run_again(sites, script, **arguments):
    sites.job += "-again"
    sites.launch(script, **arguments)
    return sites.result()


def saving(rank, freeze, save_at=None, resumes=False, wrap=torch.nn.Module.cpu, **settings):
    """``freeze`` says whether the layer is frozen in an iteration, and after it."""
    learner, path = Learner(wrap(network())).join(**settings), rank.folder / f"{rank.site}-{torch.distributed.get_rank()}.pt"
    parts = {"diloco": learner.diloco, "optimizer": learner.optimizer, "schedule": learner.schedule}
    for name, state in torch.load(path, weights_only=False).items() if resumes else ():
        parts[name].load_state_dict(state)
    for iteration in learner.diloco.iterations(6 * INNER_STEPS):
        during, after = freeze(iteration)
        learner.model[0].requires_grad_(not during)
        learner.learn(iteration, [learner.diloco.rank])
        learner.model[0].requires_grad_(not after)
        if iteration + 1 == save_at:
            torch.save({name: part.state_dict() for name, part in parts.items()}, path)
    return first_layer(learner)


def never(iteration):
    return False, False


def between_steps(iteration):
    return False, True


def for_good(iteration):
    return iteration >= INNER_STEPS, iteration >= INNER_STEPS


@pytest.mark.parametrize("resumes", [False, True])
def test_so_it_is_with_a_delay_of_a_whole_round(sites, resumes):
    settings, ends = {"fragments": 1, "delay": INNER_STEPS, "save_at": 2 * INNER_STEPS}, []
    for freeze in never, between_steps:
        end = run_again(sites, saving, freeze=freeze, **settings)
        ends.append(run_again(sites, saving, freeze=freeze, resumes=True, **settings) if resumes else end)
    assert ends[0] == ends[1]


# The layer's last outer step is applied at 9, and it is averaged at 15. It travels for the two iterations before each.
@pytest.mark.parametrize("save_at, more", [(9, {}), (11, {}), (14, {}), (15, {"wrap": fsdp, "hosts": (0, 1)}), (21, {})])
def test_a_frozen_layer_ends_as_if_the_run_had_not_resumed(sites, save_at, more):
    expected = run_again(sites, saving, freeze=for_good, save_at=save_at, **more)
    assert run_again(sites, saving, freeze=for_good, resumes=True, **more) == expected


def toggling(rank, freezes):
    learner = Learner(network()).join(fragments=1, delay=INNER_STEPS)
    for iteration in learner.diloco.iterations(5 * INNER_STEPS):
        learner.model[0].requires_grad_(True)
        learner.learn(iteration, [learner.diloco.rank])
        learner.model[0].requires_grad_(not freezes)
    return learner.weights()


def test_so_it_is_if_all_training_is_beside_a_sync(sites):
    sites.launch(toggling, freezes=False)
    expected = sites.result()
    sites.job += "-again"
    sites.launch(toggling, freezes=True)
    assert sites.result() == pytest.approx(expected, abs=1e-5)


def resuming(rank):
    learner, path = Learner(network()).join(), rank.folder / f"{rank.site}.pt"
    if path.exists():
        learner.diloco.load_state_dict(torch.load(path))
    for iteration in learner.diloco.iterations(7 * INNER_STEPS):
        learner.model[0].requires_grad_(iteration < INNER_STEPS)
        learner.learn(iteration, [learner.diloco.rank])
        if iteration == 4 * INNER_STEPS + INTERVAL - 1:  # while the layer travels
            torch.save(learner.diloco.state_dict(), path)
    return first_layer(learner)


def test_a_frozen_layer_stays_at_rest_when_the_run_resumes(sites):
    sites.launch(resuming)
    expected = sites.result()
    sites.job += "-again"
    sites.launch(resuming)
    assert sites.result() == expected


def with_an_empty_shard(rank, freeze, save_at, resumes=False, **settings):
    """The second rank has none of the last layer. A distributed checkpoint keeps either rank's strings: here that one's."""
    learner, folder = Learner(fsdp(network())).join(**settings), rank.folder / rank.site
    path = rank.folder / f"{rank.site}-{torch.distributed.get_rank()}.pt"
    if resumes:
        dcp.load(state := learner.diloco.state_dict(), checkpoint_id=folder)
        learner.diloco.load_state_dict(state)
        for part, saved in zip((learner.optimizer, learner.schedule), torch.load(path, weights_only=False), strict=True):
            part.load_state_dict(saved)
    for iteration in learner.diloco.iterations(5 * INNER_STEPS):
        during, after = freeze(iteration)
        learner.model[2].requires_grad_(not during)
        learner.learn(iteration, [learner.diloco.rank])
        learner.model[2].requires_grad_(not after)
        if iteration + 1 == save_at:
            state = learner.diloco.state_dict()
            torch.distributed.broadcast_object_list(kept := [state["common"]["unstepped"]], src=1)
            state["common"]["unstepped"] = kept[0]
            dcp.save(state, checkpoint_id=folder)
            torch.save([learner.optimizer.state_dict(), learner.schedule.state_dict()], path)
    return learner.model[2].weight.full_tensor().tolist()


def with_a_thaw(iteration):
    """It is trained once more, after the sync that would have been its last outer step."""
    return for_good(iteration)[0] and iteration != 12, for_good(iteration)[1]


# The layer's last outer step is applied at 12, and it is averaged at 18.
@pytest.mark.parametrize("freeze, save_at", [(for_good, 13), (for_good, 17), (with_a_thaw, 13)])
def test_so_it_does_from_a_distributed_checkpoint(sites, freeze, save_at):
    settings = {"hosts": (0, 1), "freeze": freeze, "save_at": save_at}
    expected = run_again(sites, with_an_empty_shard, **settings)
    assert run_again(sites, with_an_empty_shard, resumes=True, **settings) == expected


def on_a_mesh(rank, copies, resumes=False):
    """All of a site's ranks have the same data, so the mesh changes no gradient."""
    model, folder = fsdp(network(), copies), rank.folder / rank.site
    optimizer = torch.optim.SGD(model.parameters(), lr=0.02)
    diloco = braid.torch.DiLoCo(model, min_sites=len(SITES), inner_steps=8, delay=2)
    if resumes:
        dcp.load(state := diloco.state_dict(), checkpoint_id=folder)
        diloco.load_state_dict(state)
    for iteration in diloco.iterations(32):
        model[0].requires_grad_(iteration < 10)
        optimizer.zero_grad()
        loss_on(model, iteration, SITES.index(rank.site)).backward()
        optimizer.step()
        if iteration == 17 and not resumes:  # between the layer's last outer step and its averaging
            dcp.save(diloco.state_dict(), checkpoint_id=folder)
    return model[0].weight.full_tensor().tolist()


def test_so_it_does_on_another_mesh_of_as_many_ranks(sites):
    expected = run_again(sites, on_a_mesh, hosts=(0, 1), copies=1)
    resumed = run_again(sites, on_a_mesh, hosts=(0, 1), copies=2, resumes=True)
    torch.testing.assert_close(torch.tensor(resumed), torch.tensor(expected), rtol=0, atol=1e-5)


def after_an_empty_shard(rank, copies, thaws, resumes=False, as_before=False):
    """As on_a_mesh(), but the last layer is frozen, and the checkpoint keeps the letters of the rank that has none of it."""
    model, folder = fsdp(network(), copies), rank.folder / rank.site
    optimizer = torch.optim.SGD(model.parameters(), lr=0.02)
    diloco = braid.torch.DiLoCo(model, min_sites=len(SITES), inner_steps=8, delay=2)
    if resumes:
        dcp.load(state := diloco.state_dict(), checkpoint_id=folder)
        if as_before:  # which began with a digest of the layout
            state["common"]["unstepped"] = re.sub(r"(frozen weights: \S+) 0", r"\1 12345", state["common"]["unstepped"])
        diloco.load_state_dict(state)
    for iteration in diloco.iterations(32):
        model[2].requires_grad_(iteration < 4 or iteration in thaws)
        optimizer.zero_grad()
        loss_on(model, iteration, SITES.index(rank.site)).backward()
        optimizer.step()
        model[2].requires_grad_(iteration < 3)
        if iteration == 9 and not resumes:
            state = diloco.state_dict()
            torch.distributed.broadcast_object_list(kept := [state["common"]["unstepped"]], src=1)
            state["common"]["unstepped"] = kept[0]
            dcp.save(state, checkpoint_id=folder)
    return model[2].weight.full_tensor().tolist()


@pytest.mark.parametrize("thaws", [(), (8,)])
def test_so_it_does_with_other_shards_though_one_was_empty(sites, thaws):
    expected = run_again(sites, after_an_empty_shard, hosts=(0, 1), copies=1, thaws=thaws)
    for hosts in (0, 1), (0,):
        resumed = run_again(sites, after_an_empty_shard, hosts=hosts, copies=len(hosts), thaws=thaws, resumes=True)
        torch.testing.assert_close(torch.tensor(resumed), torch.tensor(expected), rtol=0, atol=1e-5)


def test_an_older_checkpoint_that_cannot_tell_is_refused_with_other_shards(sites):
    run_again(sites, after_an_empty_shard, hosts=(0, 1), copies=1, thaws=())
    sites.job += "-again"
    sites.launch(after_an_empty_shard, hosts=(0, 1), copies=2, thaws=(), resumes=True, as_before=True)
    assert failed(sites.ends(), "BraidError", "resume with the mesh that saved it")


def layouts(rank):
    """For each mesh, the first one with the same layout."""
    meshes = [((2,), [Shard(0)]), ((1, 2), [Replicate(), Shard(0)]), ((2, 1), [Shard(0), Shard(1)])]
    meshes += [((2,), [Shard(1)]), ((2, 1), [Replicate(), Shard(0)]), ((2,), [Replicate()])]
    found = [repr(_layout(distribute_tensor(torch.ones(2, 2), init_device_mesh("cpu", shape), how))) for shape, how in meshes]
    return list(map(found.index, found))


def test_the_same_shards_have_the_same_layout_on_any_mesh(sites):
    sites.launch(layouts, "east", hosts=(0, 1))
    assert sites.result("east") == [0, 0, 0, 3, 4, 4]
