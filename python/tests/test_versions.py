"""The package works on the oldest PyTorch that it declares, as the other tests show for the newest."""

import ast
import subprocess

import pytest
import torch
from conftest import PYTHON

from braid.torch import _compat

OLDEST = PYTHON.parent / ".venv-oldest/bin/python"
# What leans on PyTorch's private names: the group's methods, DDP, torch.compile and FSDP2.
TESTS = ["tests/test_torch.py::test_ranks", "tests/test_fsdp.py::test_fsdp[equal]", "tests/test_loops.py"]
TESTS += ["tests/test_ddp.py::test_ddp", "tests/test_sharded.py", "tests/test_places.py::test_one_rank_at_each_site[guard and futures]"]
TESTS += ["tests/test_groups.py::test_the_contract"]


def dotted(version):
    return ".".join(map(str, version))


def test_the_declared_versions_are_the_tested_ones():
    oldest, newest = map(dotted, _compat.version.TESTED)
    assert f'"torch>={oldest}"' in (PYTHON.parent / "pyproject.toml").read_text()
    assert f"torch=={oldest}." in (PYTHON / "requirements-oldest.txt").read_text()
    assert f"torch=={newest}." in (PYTHON / "requirements.txt").read_text()


def test_another_version_is_named(monkeypatch):
    monkeypatch.setattr(torch, "__version__", "2.99.0+cpu")
    with pytest.warns(UserWarning, match="tested with PyTorch .* not 2.99"):
        _compat.version.check_version.__wrapped__()
    monkeypatch.setattr(torch, "__version__", "2.4.1")
    with pytest.raises(RuntimeError, match="or later"):
        _compat.version.check_version.__wrapped__()


def test_private_names_are_used_in_one_module():
    """Any other module uses only those that the package itself defines."""
    trees = {file: ast.parse(file.read_text()) for file in (PYTHON / "braid").rglob("*.py") if file.parent.name != "_compat"}
    nodes = [(file, node) for file, tree in trees.items() for node in ast.walk(tree)]
    ours = {node.name for _, node in nodes if isinstance(node, ast.FunctionDef)}
    ours |= {node.attr for _, node in nodes if isinstance(node, ast.Attribute) and ast.unparse(node.value) == "self"}
    for file, node in nodes:
        if isinstance(node, ast.Attribute) and node.attr.startswith("_") and not node.attr.startswith("__"):
            assert node.attr in ours, f"{file}: {ast.unparse(node)}"
        if isinstance(node, (ast.Import, ast.ImportFrom)) and "torch" in ast.unparse(node):
            assert "._" not in ast.unparse(node) or getattr(node, "level", 0), f"{file}: {ast.unparse(node)}"


def test_the_oldest_version():
    assert OLDEST.exists(), "run make venv-oldest"
    subprocess.run([OLDEST, "-m", "pytest", "-q", "-n3", "--loops=24", *TESTS], cwd=PYTHON, check=True)
