# Written by braid init: every site that the cluster has had.
0: east
5: "007"
