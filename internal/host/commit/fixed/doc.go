// Package fixed is the commit protocol of a job whose members never change. A Member is one host's part in it.
// Package commit gives the guarantees, and has the ledger, Paxos and the views. Every view seats some process of every
// host, so the job waits for a host that has gone.
//
// # Files
//
//	the host            Member (member.go, memory.go)
//	its messages        neighbourhood (neighbours.go, message.go, gossip.go)
//	the open step       round (round.go, blame.go, verdict.go, refusal.go)
//	who comes next      gathering (gathering.go, offer.go)
//	the next view       reformer (reform.go)
//	beginning, ending   gathering.go, closing.go
//	hosts that lag      will.go, untold.go, reasons.go
package fixed
