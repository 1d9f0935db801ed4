"""What each rank of test_trainers.py runs where a trainer could end with different models: trainer_ranks.py CASE FOLDER."""

import os
import shutil
import sys

import pytest
import torch
import torch.distributed as dist

import braid.torch

SITE = braid.locate()[0]
IS_WEST = SITE == "west"
INPUTS = torch.randn(64, 8, generator=torch.Generator().manual_seed(0))


class Net(torch.nn.Linear):
    def __init__(self):
        torch.manual_seed(0)
        super().__init__(8, 1)

    def forward(self, x, labels):
        return {"loss": (super().forward(x) - labels).square().mean()}


def rows(sign=1):
    return [{"x": x, "labels": sign * x.sum(0, keepdim=True)} for x in INPUTS]


def new_trainer(folder, callbacks=(), **options):
    from transformers import Trainer, TrainingArguments

    plain = {"max_steps": 6, "save_steps": 2, "learning_rate": 0.05, "optim": "sgd", "lr_scheduler_type": "constant"}
    arguments = TrainingArguments(folder, use_cpu=True, disable_tqdm=True, report_to=[], **plain | options)
    return Trainer(Net(), arguments, train_dataset=rows(), eval_dataset=rows(-1), callbacks=list(callbacks))


def copy_onto_the_other_site(source, folder):
    """As `braid cp` would: the files that only the target has stay."""
    dist.barrier()
    if source != SITE:
        shutil.copytree(f"../{source}/{folder}", folder, dirs_exist_ok=True)
    dist.barrier()


def huggingface():
    from transformers import TrainerCallback

    dist.init_process_group("braid")
    (early := new_trainer("early", max_steps=2)).train()
    (best := new_trainer("best", eval_strategy="steps", eval_steps=2, load_best_model_at_end=True)).train()
    assert torch.equal(best.model.weight, early.model.weight)

    with pytest.raises(braid.DivergedError, match="global_step"):
        new_trainer("resumed").train(None if IS_WEST else "early/checkpoint-2")

    (whole := new_trainer("whole")).train()
    copy_onto_the_other_site("east", "whole/checkpoint-2")
    (resumed := new_trainer("resumed")).train("whole/checkpoint-2")
    assert torch.equal(resumed.model.weight, whole.model.weight)

    class Drift(TrainerCallback):
        def on_step_end(self, args, state, control, model, **unused):
            model.bias.data += IS_WEST and state.global_step == 6

    with pytest.raises(braid.DivergedError, match="bias"):
        new_trainer("drift", [Drift()]).train()


def huggingface_with_deepspeed():
    """Without a GPU, Accelerate cannot use the world that has been made. It must not make another."""
    from transformers import TrainingArguments

    with pytest.raises(ValueError, match="use_cpu"):
        TrainingArguments("out", ddp_backend="braid", deepspeed={"train_batch_size": "auto"}, report_to=[])
    assert (dist.get_backend(), dist.get_world_size()) == ("braid", 2)


def another_world():
    dist.init_process_group("gloo")
    with pytest.raises(ValueError, match="exists already"):
        new_trainer("named", ddp_backend="braid")
    with pytest.raises(ValueError, match="BRAID_SITES"):
        new_trainer("unnamed").train()


def deepspeed():
    import deepspeed

    def new_engine(stage, model):
        zero = {"stage": stage, "reduce_bucket_size": 1000, "allgather_bucket_size": 1000}
        config = {"train_micro_batch_size_per_gpu": 64, "zero_optimization": zero}
        return deepspeed.initialize(model=model, optimizer=torch.optim.AdamW(model.parameters()), config=config)[0]

    def train(engine):
        for _ in range(3):
            engine.backward(loss := engine(INPUTS, INPUTS[:, :1] + IS_WEST)["loss"])
            engine.step()
        return loss.item()

    deepspeed.init_distributed("braid")
    for stage in 2, 3:
        train(whole := new_engine(stage, Net()))
        whole.save_checkpoint(folder := f"stage{stage}")
        for source in "east", "west":
            copy_onto_the_other_site(source, folder)
        (resumed := new_engine(stage, Net())).load_checkpoint(folder)
        assert train(resumed) == train(whole)
    for stage, what in (0, "bias"), (1, "bias"), (3, "global_steps"):
        engine = new_engine(stage, Net())
        engine.module.bias.data += IS_WEST
        engine.global_steps += IS_WEST and stage == 3
        engine.backward(engine(INPUTS, INPUTS[:, :1])["loss"])
        with pytest.raises(braid.DivergedError, match=what):
            engine.step()
    model = Net()
    torch.save({name: value + IS_WEST for name, value in model.state_dict().items()}, "saved")
    model.load_state_dict(torch.load("saved"))
    with pytest.raises(braid.DivergedError, match="same checkpoint"):
        new_engine(0, model)


def lightning():
    import lightning
    from lightning.pytorch.demos.boring_classes import BoringModel

    class Drifting(BoringModel):
        def on_train_batch_end(self, *unused):
            self.layer.bias.data += IS_WEST and self.global_step == 4

    class Still(BoringModel):
        def __init__(self):
            torch.manual_seed(0)
            super().__init__()

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 0)

    class Exporting(BoringModel):
        def on_train_end(self):
            self.layer.bias.data += self.trainer.is_global_zero

    class Export(lightning.Callback):
        def on_train_end(self, trainer, module):
            if trainer.is_global_zero:
                module.half()

    class Hide(lightning.Callback):
        def on_train_end(self, trainer, module):
            module.layer.bias.data.zero_()

    def new(steps, *callbacks):
        quiet = {"logger": False, "enable_checkpointing": False}
        return lightning.Trainer(strategy="ddp", devices=1, max_steps=steps, callbacks=list(callbacks), **quiet)

    dist.init_process_group("braid")
    (trainer := new(2)).fit(Still())
    trainer.save_checkpoint("../newer")
    (older := new(1)).fit(Still())
    older.save_checkpoint("../older")
    with pytest.raises(braid.DivergedError, match="global_step"):
        new(4).fit(Still(), ckpt_path="../older" if IS_WEST else "../newer")
    with pytest.raises(braid.DivergedError, match="bias"):
        new(4).fit(Drifting())
    new(4).fit(Exporting())
    new(4, Export()).fit(BoringModel())
    with pytest.raises(braid.DivergedError, match="bias"):
        new(4, Hide()).fit(Drifting())
    if averaging := getattr(lightning.pytorch.callbacks, "EMAWeightAveraging", None):
        new(4, averaging(decay=0.5), Export()).fit(BoringModel())
        with pytest.raises(braid.DivergedError):
            new(4, averaging(decay=0.5 if IS_WEST else 0.9)).fit(BoringModel())
    dist.destroy_process_group()
    assert (trainer.is_global_zero, trainer.world_size) == (not IS_WEST, 2)


os.mkdir(disk := os.path.join(sys.argv[2], SITE))
os.chdir(disk)
globals()[sys.argv[1]]()
