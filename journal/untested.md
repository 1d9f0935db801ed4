# Open bugs that have no test

| Bug | Why it has none |
| --- | --- |
| A model's large attributes slow each named try | It costs only time. 0.2.0 took 0.005 s, and did not put them back |
| [A rank vanished after a pause](bugs/rank-vanished-after-a-pause.md) | It was seen once |
| [A healthy site is left out](bugs-simulator.md#three-seeds-that-pass-only-by-luck) | It no longer shows in its two seeds, nor in 72 scripted worlds |
