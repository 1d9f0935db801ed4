"""Hugging Face's Trainer across sites: in_lab.py train_huggingface.py

The Trainer uses a process group that exists already, so making Braid's first is the only change.
"""

import argparse
import json
import os
import tempfile

import torch
import torch.distributed as dist
from transformer import CONTEXT, VOCABULARY, batches, digest
from transformers import LlamaConfig, LlamaForCausalLM, Trainer, TrainingArguments, set_seed

import braid.torch  # noqa: F401 (registers the backend)

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--backend", default="braid")
parser.add_argument("--steps", type=int, default=20)
args = parser.parse_args()

dist.init_process_group(args.backend)

set_seed(0)
sizes = {"hidden_size": 64, "intermediate_size": 128, "num_hidden_layers": 2, "num_attention_heads": 4}
model = LlamaForCausalLM(LlamaConfig(vocab_size=VOCABULARY, max_position_embeddings=CONTEXT + 1, **sizes))
rows = [{"input_ids": row, "labels": row} for row in batches(0, 100).flatten(0, 1)]
with tempfile.TemporaryDirectory() as folder:
    options = TrainingArguments(
        folder,
        max_steps=args.steps,
        gradient_accumulation_steps=2,
        learning_rate=3e-3,
        logging_steps=1,
        save_strategy="no",
        use_cpu=not torch.cuda.is_available(),
        disable_tqdm=True,
    )
    trainer = Trainer(model, options, train_dataset=rows, eval_dataset=rows[:50])
    trainer.train()
    trainer.evaluate()
assert trainer.accelerator.num_processes == int(os.environ["WORLD_SIZE"])
for entry in trainer.state.log_history:
    if "loss" in entry:
        print(json.dumps({"loss": entry["loss"]}))
print(json.dumps({"weights": digest(model.parameters())}))
dist.destroy_process_group()
