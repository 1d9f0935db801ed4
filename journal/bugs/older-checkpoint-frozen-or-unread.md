# An older checkpoint passed DDP's constructor if it was frozen, or read in another way

**Found by** an independent check of other trainers, and drawn starts.

**Showed.** All sites trained on rank 0's older weights if those were frozen; if each site had its own seed and read with NumPy, pickle or `torch.jit.load`; or if rank 0 had loaded more often.

**Cause.** Only trained parameters were compared, only three readers were followed, and more loads passed for a newer checkpoint.

**Fix.** Two ranks that have both loaded a parameter must agree. All that `load_state_dict()` takes counts, unless it is a copy of a model of that process. The three other readers are followed, for copies by hand.
What is copied by hand from any other reader, or converted first, is known by its values: two checkpoints of one run are correlated, and two random starts are not (`_likeness.py`). That needs no patch.
A difference counts if it is over 32 units of float32's rounding, at the element's magnitude plus the parameter's mean one. One seed on scalar and on vector kernels differed by at most 20.
The thousandth stays only for orthogonal matrices, which differed by up to 230, and for elements that are that near their column's mean or the next row, as an embedding's new rows are.

**Tried.** Refusing every difference would close the rest, but would refuse unseeded scripts, which most are. The first form hung `numpy.load()` in a forked worker, where it gave work to PyTorch's threads.
A Python kernel for `aten::lift_fresh` sees every tensor that is made from a list or an array, and so every reader, for 1 µs each. But then `Subclass([1.0])` raises for any subclass of `Tensor`, in PyTorch 2.11 and 2.15.
Refusing a parameter that is equal in most elements, and not in all, would pass the test below. It would also refuse a pretrained embedding that gets one new random row, which is common.
The first form counted any difference. An independent check found two right starts that it refused: one seed on two kinds of processor, and `resize_token_embeddings()`. The second left out all below a thousandth of a parameter's mean magnitude, and so passed checkpoints that were one small step apart.
To find a rank 0 with no checkpoint, a sample of each new layer was kept, and a site that had overwritten what rank 0 had kept was refused. An independent check found two right starts that do just that: rank 0 loads a backbone while the others run the initialiser; and sites draw again, rank 0 from the seed that it built with. It also missed copies of a model, so it was taken out.

**Tried: following files, and not readers.** The commit "Try to find a hand-copied checkpoint in the files that were opened" has it. It patches nothing of PyTorch's, and a start that NumPy drew is in no file.
An audit hook noted each file that Python opened to read. DDP's constructor searched those for each whole parameter, in either order, as text, as raw floats at any alignment, and as pickled lists. What it found counted as read.
It ran on two sites with a seed each. The 16 wrong starts were eight formats, each with unrelated checkpoints and with none at rank 0. Of the four right ones, three take a parameter or two from the first rows of the site's own data, and one saves its random start and copies that file.

| A parameter counts as read if a file holds | Wrong ones refused | Right ones refused |
| --- | --- | --- |
| (no search) | 0 | 0 |
| its values | 10 | 4 |
| its values, and another parameter's | 10 | 2 |
| its values and its name, and is older than the process | 4 | 1 |

The first rule passed `test_an_older_checkpoint_is_found_whatever_copies_it`. No rule saw through gzip, SQLite or a scaling, and each refused a right start, so it was taken out.
It was also slow. One file of 20 MB held up the constructor of a model of 100 parameters for 5 to 11 s on busy cores. An audit hook cannot be removed, and `id()` went from 44 ns to 390 or more.

**Why following every reader would not close it.** Give each site its own seed and a file `{"points": [...]}`, and run `model.points = Parameter(torch.tensor(json.load(file)["points"][:10]))`.
In run 1 the file is the site's data, the script means ten rows of it as a first guess, and any site's will do. In run 2 it is a checkpoint of that parameter, and rank 0's is of another run. The code, the bytes, the calls and the seeds are the same.
To wait brings nothing new, and Braid has nothing to put on a disk, as run 2's checkpoints may be from before it was used. To refuse stops run 1, which works on Gloo and here (`test_a_site_with_its_own_seed_may_start_from_its_own_data`).
That covers only files which could be data. Where a file holds a whole model under its names, a search could tell. So this stays a known issue.

**Open.** Under a seed for each site, two such copies still pass if they are of unrelated runs, or of under about thirty elements, or most of what differs is random. So does a rank 0 with none (`test_a_checkpoint_that_rank_0_lacks_is_found`).
`test_an_older_checkpoint_is_found_whatever_copies_it` is expected to fail. To know that a copy wrote last would not close it: scripts also copy in what NumPy or SciPy drew, which is one of the right starts in `test_random_starts_are_not_alike`.
From there on the two make the same calls with the same values. Only what happens outside PyTorch could tell them apart.

**Cost.** A script is refused if all ranks load a base and rank 0 alone loads over it, or if each site loads random values that it has computed. The first form refused those under a seed for each rank too, and took a new layer's ones for a mask that had been read, as an independent check found. So is one that adds each site's own noise to weights that it has copied in by hand. The error gives the two lines that allow it. Where sites' starts differ, the constructor takes two more steps, with 8 KiB for each parameter.

**Test.** `start_ranks.py`, `test_an_older_checkpoint_is_found_though_it_is_close`, `test_one_seed_passes_on_unlike_processors`, `test_an_older_checkpoint_is_known_by_its_likeness`, `test_random_starts_are_not_alike`, and `copies_by_hand_are_compared_with_that_of_rank_0`.
