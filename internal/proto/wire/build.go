package wire

import (
	"encoding/binary"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/release"
)

// OwnBuild describes this program, and no node.
func OwnBuild() mesh.Build { return mesh.Build{Release: release.Name(), Protocol: uint8(Newest)} }

// appendBuilds appends as many as fit before b is limit bytes long.
func appendBuilds(b []byte, builds []mesh.Build, limit int) []byte {
	count := len(b)
	b = append(b, 0)
	for _, build := range builds {
		longer := append(AppendText(b, build.Release), build.Protocol)
		longer = AppendBool(appendHostSet(appendHostSet(longer, build.Relays), build.Hosts), build.Controller)
		if len(longer) > limit {
			break
		}
		b = longer
		b[count]++
	}
	return b
}

func readBuilds(r *Reader) []mesh.Build {
	count := int(r.U8())
	r.Require(count <= mesh.MaxBuilds)
	return list(r, count, func() mesh.Build {
		return mesh.Build{Release: r.Text(), Protocol: r.U8(), Relays: readHostSet(r), Hosts: readHostSet(r), Controller: r.Bool()}
	})
}

func appendHostSet(b []byte, set mesh.HostSet) []byte {
	return append(binary.BigEndian.AppendUint16(b, uint16(len(set))), set...)
}

func readHostSet(r *Reader) mesh.HostSet {
	size := int(r.U16())
	r.Require(size <= mesh.MaxHosts/8)
	return list(r, size, r.U8)
}
