package wire

import (
	"encoding/binary"
	"math"
	"strings"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// appendDiagnoses appends as many as fit before b is limit bytes long.
func appendDiagnoses(b []byte, list []mesh.Diagnosis, limit int) []byte {
	count := len(b)
	b = append(b, 0)
	for _, d := range list {
		longer := append(AppendText(b, string(d.Code)), byte(d.Subject.Role), byte(d.Subject.Site))
		longer = binary.BigEndian.AppendUint16(longer, d.Subject.ID)
		longer = binary.BigEndian.AppendUint32(AppendText(longer, d.Detail), uint32(d.Sites))
		if len(longer) > limit || b[count] == mesh.MaxDiagnoses {
			break
		}
		b = longer
		b[count]++
	}
	return b
}

func readDiagnoses(r *Reader) []mesh.Diagnosis {
	count := int(r.U8())
	r.Require(count <= mesh.MaxDiagnoses)
	return list(r, count, func() mesh.Diagnosis {
		d := mesh.Diagnosis{Code: mesh.Code(r.Text()), Subject: mesh.Subject{Role: mesh.Role(r.U8()), Site: r.Site(mesh.MaxSites), ID: r.U16()},
			Detail: r.Text(), Sites: mesh.SiteSet(r.U32())}
		r.Require(d.Subject.Role < mesh.Roles)
		return d
	})
}

// AppendText appends a length and at most 255 bytes.
func AppendText(b []byte, text string) []byte {
	text = text[:min(len(text), math.MaxUint8)]
	return append(append(b, byte(len(text))), text...)
}

// Text reads what AppendText wrote. It keeps to printable ASCII, since the text ends up on terminals and in metrics.
func (r *Reader) Text() string {
	var text strings.Builder
	for _, c := range list(r, int(r.U8()), r.U8) {
		if c < ' ' || c > '~' {
			c = '?'
		}
		text.WriteByte(c)
	}
	return text.String()
}
