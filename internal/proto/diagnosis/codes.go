package diagnosis

import "github.com/braid-net/braid/internal/proto/mesh"

// The codes. docs/runbook.md has a row for each, and a test keeps it so.
const (
	// These are read off the table, by package watch.
	Blind            mesh.Code = "blind"
	SiteUnreachable  mesh.Code = "site_unreachable"
	RelayDown        mesh.Code = "relay_down"
	LinkDown         mesh.Code = "link_down"
	LinkDefect       mesh.Code = "link_defect"
	ControllerAbsent mesh.Code = "controller_absent"
	HostSilent       mesh.Code = "host_silent"

	// These are raised by nodes.
	FileDiffers mesh.Code = "cluster_file_differs"
	FileOld     mesh.Code = "cluster_file_old"
	FileIgnored mesh.Code = "cluster_file_ignored"
	BlackHole   mesh.Code = "mtu_black_hole"
	UDPBlocked  mesh.Code = "udp_blocked"
	UDPLimited  mesh.Code = "udp_limited"
	JobStalled  mesh.Code = "job_stalled"
	SiteLeftOut mesh.Code = "site_left_out"
	RelaySick   mesh.Code = "relay_sick"
	HostTaken   mesh.Code = "host_taken"
	HostSlow    mesh.Code = "host_slow"

	CertificateExpiring mesh.Code = "certificate_expiring"
	CertificateExpired  mesh.Code = "certificate_expired"
	ClockBehind         mesh.Code = "clock_behind"
)

type advice struct {
	severity Severity
	fix      string
}

const renewAll = "run braid cert renew --all, and copy each cert.pem to its machine; no restart is needed"

var catalogue = map[mesh.Code]advice{
	Blind:            {Error, "run braid doctor here, and start this site's relays"},
	SiteUnreachable:  {Error, "run braid doctor on one of that site's relays"},
	RelayDown:        {Error, "read its log and restart it"},
	LinkDown:         {Error, "traffic goes round it; run braid doctor on a relay at each end"},
	LinkDefect:       {Warning, "the lanes repair this; tell the link's provider"},
	ControllerAbsent: {Error, "start braid controller again; it needs only its folder"},
	HostSilent:       {Error, "restart the host's agent or trainer"},
	FileDiffers:      {Error, "give it the cluster.yaml that braid init last wrote, and restart it if its site ids were wrong"},
	FileOld:          {Warning, "copy the cluster.yaml that braid init last wrote into its folder"},
	FileIgnored:      {Warning, "copy the cluster.yaml that braid init last wrote into its folder, or stop the node if it has been removed"},
	BlackHole:        {Warning, "let ICMP \"packet too big\" through, or lower the MTU of the machines' interfaces to what the path carries"},
	UDPBlocked:       {Warning, "open the relays' ports for UDP in the firewalls at both ends, or set lanes: tcp"},
	UDPLimited:       {Warning, "lift the firewalls' limit on UDP, which is tried again each hour, or set lanes: tcp"},
	JobStalled:       {Error, "see to the host that it names, and to anything else that braid status lists"},
	SiteLeftOut:      {Warning, "the others go on; to bring it back, start its ranks again with the same job name"},
	RelaySick:        {Warning, "traffic avoids it until it recovers; check that machine, or stop the relay"},
	HostTaken:        {Error, "stop one of them, or give it a host number that is free"},
	HostSlow:         {Warning, "every step waits for it; check its network card, cable and other traffic"},

	CertificateExpiring: {Warning, renewAll},
	CertificateExpired:  {Error, "no broken connection can be made again; " + renewAll},
	ClockBehind:         {Error, "set that machine's clock, and that of the one where braid cert ran"},
}
