// Package internal holds no code. Its folders show the roles, and its test keeps them apart.
//
//	host      a training host: streams, all-reduce, and the commit
//	relay     a site's gateway, and its lanes to other sites
//	control   the controller and its planner
//	ops       what operators use to see and diagnose a cluster
//	proto     what the roles say to each other
//	sys       files, keys, sockets and processes
//	run       the roles put on sockets, and the command
//	lab       emulated links, the simulator, and fault campaigns
package internal
