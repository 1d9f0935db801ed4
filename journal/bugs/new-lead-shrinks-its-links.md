# Each change of lead took a twentieth off every link

**Found by** looking for the cause of [stalls on overloaded machines](stalls-on-starved-processors.md).

**Showed** in the simulator, once every process ran for 3 ms between stalls of 200 ms on average. A link of 2 MB/s was believed to carry 203, 94 and then 18 kB/s, after 30, 60 and 90 s. Steps stopped.

**Cause.** The table has a link's capacity net of headers and loss. A new lead took that for the gross figure, and took them off again. Starved relays take each other
for dead and change lead hundreds of times, while work is too thin to raise the figure.

**Fix.** A new lead converts the figure back. The same world keeps three or four commits in every 30 s.

**Test.** `TestStarvedMachinesKeepTheirLinksCapacity`.

**Wrong guesses.** Spurious resends, which are many: with the capacity pinned there were twice as many, and steps went on. Probes that a stall spoils: summed over the run, work made up for those.

**Not shown.** That this was the cause of the real stalls. Those runs were not repeated.
