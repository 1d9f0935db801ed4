"""Lightning across sites: in_lab.py --ranks 2 train_lightning.py"""

import argparse
from typing import Any

import lightning
import torch
import torch.distributed as dist
from torch.utils.data import DataLoader
from transformer import BATCH, ROWS, Transformer, new_optimizer, report, report_weights

import braid.torch  # noqa: F401 (registers the backend)


class Module(lightning.LightningModule):
    def __init__(self) -> None:
        super().__init__()
        self.model = Transformer()

    def training_step(self, rows: torch.Tensor) -> torch.Tensor:
        loss = self.model(rows)
        self.log("loss", loss, on_epoch=True, sync_dist=True)
        report(rows, loss)
        return loss

    def configure_optimizers(self) -> torch.optim.Optimizer:
        return new_optimizer(self.model)


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--steps", type=int, default=5)
parser.add_argument("--devices", type=int, default=2, help="ranks on this host")
args = parser.parse_args()

dist.init_process_group("braid")

module = Module()
quiet: dict[str, Any] = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
trainer = lightning.Trainer(strategy="ddp", devices=args.devices, max_steps=args.steps, **quiet)
trainer.fit(module, DataLoader(ROWS, BATCH, shuffle=True))
report_weights(module.parameters())
dist.destroy_process_group()
