package diagnosis

import "github.com/braid-net/braid/internal/proto/mesh"

// The codes. docs/runbook.md has a row for each, and a test keeps it so.
var (
	// These are read off the table, by package watch.
	Blind            = define("blind", Error, "run braid doctor here, and start this site's relays")
	SiteUnreachable  = define("site_unreachable", Error, "run braid doctor on one of that site's relays")
	RelayDown        = define("relay_down", Error, "read its log and restart it")
	LinkDown         = define("link_down", Error, "traffic goes round it; run braid doctor on a relay at each end")
	LinkDefect       = define("link_defect", Warning, "the lanes repair this; tell the link's provider")
	ControllerAbsent = define("controller_absent", Error, "start braid controller again; it needs only its folder")
	HostSilent       = define("host_silent", Error, "restart the host's agent or trainer")
	OwnFileOld       = define("own_file_old", Error, "copy the cluster.yaml that braid init last wrote into it")

	// These are raised by nodes.
	FileDiffers = define("cluster_file_differs", Error, "give it the cluster.yaml that braid init last wrote, and restart it if its site ids were wrong")
	FileOld     = define("cluster_file_old", Warning, "copy the cluster.yaml that braid init last wrote into its folder")
	FileIgnored = define("cluster_file_ignored", Warning, "copy the cluster.yaml that braid init last wrote into its folder, or stop the node if it has been removed")
	BlackHole   = define("mtu_black_hole", Warning, "let ICMP \"packet too big\" through, or lower the MTU of the machines' interfaces to what the path carries")
	SmallMTU    = define("mtu_too_small", Warning, "raise the MTU of the tunnel or link between them to 1,280 bytes or more, or set lanes: tcp")
	UDPBlocked  = define("udp_blocked", Warning, "open the relays' ports for UDP in the firewalls at both ends, or set lanes: tcp")
	UDPLimited  = define("udp_limited", Warning, "lift the firewalls' limit on UDP, which is tried again each hour, or set lanes: tcp")
	JobStalled  = define("job_stalled", Error, "see to the host that it names, and to anything else that braid status lists")
	SiteLeftOut = define("site_left_out", Warning, "the others go on; to bring it back, start its ranks again with the same job name")
	RelaySick   = define("relay_sick", Warning, "traffic avoids it until it recovers; check that machine, or stop the relay")
	RelayWeak   = define("relay_weak", Warning, "it is given less; check its card, its processors and what else runs there")
	RelaysFull  = define("relays_full", Warning, "steps take longer in proportion; add relays, or give them faster cards or more processors")
	HostTaken   = define("host_taken", Error, "stop one of them, or give it a host number that is free")
	Unwarranted = define("unwarranted", Warning, "check that relay's disk; if that is sound, revoke its key")
	HostSlow    = define("host_slow", Warning, "every step waits for it; check its network card, cable and other traffic")

	DiskFailing = define("disk_failing", Error, "it still forwards; make room in its state directory, or make that writable, before you restart it")
	DiskSlow    = define("disk_slow", Warning, "steps do not wait for it, but launches may; check that disk, or move its state directory")
	DiskDamaged = define("disk_damaged", Warning, "it catches up by itself; check that disk, and then delete the file")
	TooManyRuns = define("too_many_runs", Error, "running jobs go on; launch crashed jobs again under their old names, or see the runbook")

	SystemLimit    = define("system_limit", Warning, "new connections may have to wait; raise that limit")
	KernelSlow     = define("kernel_slow", Warning, "nothing fails, but its lanes are slower; do what it says, or run braid doctor there")
	NameUnresolved = define("name_unresolved", Error, "check that name, and the name servers in that machine's /etc/resolv.conf, or give an IP address in the cluster file")
	RelayReplaced  = define("relay_replaced", Warning, "stop the process that logs this, or make that address lead to it")

	CertificateExpiring = define("certificate_expiring", Warning, renewAll)
	CertificateExpired  = define("certificate_expired", Error, "no broken connection can be made again; "+renewAll)
	ClockBehind         = define("clock_behind", Error, "set that machine's clock, and that of the one where braid cert ran")
)

type advice struct {
	severity Severity
	fix      string
}

const renewAll = "run braid cert renew --all, and copy each cert.pem to its machine; no restart is needed"

var catalogue = map[mesh.Code]advice{}

func define(code mesh.Code, severity Severity, fix string) mesh.Code {
	catalogue[code] = advice{severity, fix}
	return code
}
