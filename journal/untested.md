# Open bugs that have no test

| Bug | Why it has none |
| --- | --- |
| [About one in 2,000 new seeds of the simulator fails](bugs/seeds-that-fail.md) | A seed's verdict changes with any change of timing |
| A model's large attributes slow each named try | It costs only time. 0.2.0 took 0.005 s, and did not put them back |
| [A rank vanished after a pause](bugs/rank-vanished-after-a-pause.md) | It was seen once |
| [A fixed job hung after every fault had healed](bugs/wait-for-relays-named-at-one-site.md) | It was seen once |
