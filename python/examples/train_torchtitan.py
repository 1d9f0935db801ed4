"""torchtitan's debug model across sites, with torchtitan's own Trainer: in_lab.py --ranks 2 train_torchtitan.py

The adapter is the two lines marked "Braid". The rest stands in for what the package leaves out: its
test data and tokenizer, and a way to run without a GPU.
"""

import argparse
import json
import os
import tempfile
import types
from dataclasses import dataclass

import torch
import torch.distributed as dist
from torch.distributed.fsdp import FSDPModule
from torch.nn.attention.flex_attention import AuxOutput, create_mask
from torch.nn.functional import scaled_dot_product_attention
from torchtitan.tools import utils
from transformer import CONTEXT, TEXT, VOCABULARY, digest

import braid.torch


def use_cpu():
    """torchtitan takes a GPU for granted. It must be told otherwise before its other modules are imported."""
    nothing = lambda *args: None  # noqa: E731
    utils.device_type, utils.device_module = "cpu", types.SimpleNamespace(
        set_device=nothing,
        synchronize=nothing,
        empty_cache=nothing,
        reset_peak_memory_stats=nothing,
        device_count=lambda: 1,
        current_device=lambda: 0,
        memory_stats=lambda device: {},
        get_device_name=lambda device: "CPU",
        get_device_properties=lambda device: types.SimpleNamespace(total_memory=1 << 30),
    )
    from torchtitan.models.common.attention import FlexInnerAttention

    def attend(q, k, v, *, block_mask, scale, enable_gqa, **unused):
        """FlexAttention has no backward pass on a CPU."""
        mask = create_mask(block_mask.mask_mod, 1, 1, q.shape[2], k.shape[2], "cpu")
        return scaled_dot_product_attention(q, k, v, mask, scale=scale, enable_gqa=enable_gqa), AuxOutput()

    FlexInnerAttention._compiled_flex_attn = attend
    torch.compiler.set_stance("force_eager")


if not torch.cuda.is_available():
    use_cpu()

from torchtitan.components.checkpointer import CheckpointManager  # noqa: E402
from torchtitan.components.data.loader import BaseDataLoader  # noqa: E402
from torchtitan.components.data.types import TokenizedTrainingMicrobatch  # noqa: E402
from torchtitan.components.tokenizer import BaseTokenizer  # noqa: E402
from torchtitan.config.parallelism import ParallelismConfig  # noqa: E402
from torchtitan_recipes.tests.models.llama3 import llama3_debugmodel  # noqa: E402


class Bytes(BaseTokenizer):
    @dataclass(kw_only=True, slots=True)
    class Config(BaseTokenizer.Config):
        pass

    def __init__(self, config, **unused):
        super().__init__()

    def encode(self, text, **unused):
        return list(text.encode())

    def decode(self, tokens, **unused):
        return bytes(tokens).decode(errors="replace")

    def get_vocab_size(self):
        return VOCABULARY


class Manual(BaseDataLoader):
    @dataclass(kw_only=True, slots=True)
    class Config(BaseDataLoader.Config):
        pass

    def __init__(self, config, *, dp_rank, num_tokens_per_microbatch, **unused):
        self.tokens, self.draw = num_tokens_per_microbatch, torch.Generator().manual_seed(dp_rank)
        self.key = f"draw_{dp_rank}"  # a checkpoint keeps one rank's value for each key

    def __iter__(self):
        positions, count = torch.arange(self.tokens) % CONTEXT, torch.tensor(self.tokens)
        while True:
            start = int(torch.randint(len(TEXT) - self.tokens, (), generator=self.draw))
            text = TEXT[start : start + self.tokens + 1]
            print(json.dumps({"samples": [digest([text])]}))
            yield TokenizedTrainingMicrobatch(
                input=text[:-1],
                labels=text[1:],
                positions=positions,
                padding_mask=torch.zeros(self.tokens, dtype=torch.bool),
                loss_token_counts=count,
                routing_token_counts=count.view(1),
            )

    def state_dict(self):
        return {self.key: self.draw.get_state()}

    def load_state_dict(self, state):
        self.draw.set_state(state[self.key])


def new_config(args, folder):
    sites = dist.get_world_size() // args.shards
    parallelism = ParallelismConfig(data_parallel_replicate_degree=sites, data_parallel_shard_degree=args.shards)
    config = llama3_debugmodel(CONTEXT, parallelism=parallelism, attn_backend="flex")
    config.dump_folder, config.tokenizer, config.dataloader = folder, Bytes.Config(), Manual.Config()
    config.training.steps, config.training.num_tokens_per_microbatch_per_dp_rank = args.steps, 2 * CONTEXT
    config.training.disable_cuda_graphs = True  # a graph cannot hold a call to Braid
    config.comm.train_timeout_seconds = 1800  # its default ends the run after an outage of 100 s
    config.training.mixed_precision_param = "bfloat16" if torch.cuda.is_available() else "float32"
    config.debug.seed = 0
    if args.checkpoints:
        config.checkpointer = CheckpointManager.Config(folder=args.checkpoints, interval=2, async_mode="async", last_save_model_only=False)
    return config


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--backend", default="braid")
    parser.add_argument("--steps", type=int, default=10)
    parser.add_argument("--shards", type=int, default=2, help="ranks at each site")
    parser.add_argument("--checkpoints", type=os.path.abspath, help="a folder to save in and resume from, which the sites need not share")
    args = parser.parse_args()

    dist.init_process_group(args.backend)  # Braid: torchtitan uses a process group that exists already
    if args.checkpoints:
        braid.torch.fetch_checkpoint(args.checkpoints)  # Braid: for a site whose disk lacks the newest
    with tempfile.TemporaryDirectory() as folder:
        trainer = new_config(args, folder).build()
        (model,) = trainer.engine.model_parts
        if args.backend == "braid":
            braid.torch.hsdp(model)  # Braid
        for module in model.modules():
            if isinstance(module, FSDPModule) and not torch.cuda.is_available():
                module.set_force_sum_reduction_for_comms(True)  # Gloo cannot multiply as it adds
        trainer.metrics_processor.log = lambda step, loss, *more, **unused: print(json.dumps({"loss": loss}), flush=True)
        trainer.train()
        print(json.dumps({"weights": digest(parameter.full_tensor() for parameter in model.parameters())}))
        trainer.close()
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
