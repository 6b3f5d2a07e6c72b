package httpapi

import (
	"bytes"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/gzip"

	"example.com/levee/api"
	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/serve/deflate"
	"example.com/levee/internal/serve/export"
)

// A large answer or series is always compressed for a client that asks, since that costs at most about twice as much
// as sending it plain. For anything else compressing costs several times as much as making it, and browsers and most
// libraries ask by default. So that gets only a share of the time, and clients on a LAN cannot use up that of distant ones.
const (
	// leastCompressed is a few packets.
	leastCompressed = 4 << 10
	// A client is distant if no packet has come back from it within distantTrip.
	distantTrip = 5 * time.Millisecond
	// Compression may take one part in so many of the process's cores.
	nearShare, distantShare = 64, 4
	// savedUp is how long a share that has not been used is kept.
	savedUp = 10 * time.Second
)

// timeShare is a share of the process's cores.
type timeShare struct {
	mu sync.Mutex
	// paidAt is when the share will have covered the work so far.
	paidAt time.Time
}

func (t *timeShare) left(now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.paidAt.Before(now)
}

// spend takes how long the share needs to cover some work. No debt outlasts savedUp.
func (t *timeShare) spend(now time.Time, cover time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.paidAt = now.Add(min(max(t.paidAt.Sub(now), -savedUp)+cover, savedUp))
}

// compression has the shares of near and distant clients, and the rows that large answers share.
type compression struct {
	near, distant timeShare
	blocks        export.Blocks
}

// compressor compresses one response.
type compressor struct {
	share *timeShare
	oneIn int
	// pieces is set for a response of unknown length. It keeps nothing between two of them, so a slow reader holds no more memory than before.
	pieces deflate.Func
	stream deflate.Stream
}

// compressorFor returns nil unless the client asks for gzip.
func (s *Server) compressorFor(c *call) *compressor {
	if !acceptsGzip(c.Request.Header["Accept-Encoding"]) {
		return nil
	}
	share, oneIn := &s.compression.near, nearShare
	if conn := c.connection(); conn != nil && transport.LeastRoundTrip(conn) >= distantTrip {
		share, oneIn = &s.compression.distant, distantShare
	}
	return &compressor{share: share, oneIn: oneIn}
}

// hasTime is asked when a response begins. When its request came, a whole crowd may have found the share unused.
func (z *compressor) hasTime() bool { return z != nil && z.share.left(time.Now()) }

func acceptsGzip(headers []string) bool {
	for coding := range strings.SplitSeq(strings.ToLower(strings.Join(headers, ",")), ",") {
		if name, weight, weighted := strings.Cut(strings.ReplaceAll(coding, " ", ""), ";q="); name == "gzip" {
			q, _ := strconv.ParseFloat(weight, 64)
			return !weighted || q > 0
		}
	}
	return false
}

var gzipWriters = sync.Pool{New: func() any {
	w, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // the level is valid
	return w
}}

// whole compresses a body. A Buffer cannot fail.
func (z *compressor) whole(body []byte) []byte {
	defer z.charge(time.Now())
	w := gzipWriters.Get().(*gzip.Writer)
	defer gzipWriters.Put(w)
	var out bytes.Buffer
	w.Reset(&out)
	_, _ = w.Write(body)
	_ = w.Close()
	return out.Bytes()
}

// begin reports whether a response of unknown length will be compressed.
func (z *compressor) begin() bool {
	if !z.inPieces() && z.hasTime() {
		z.pieces = z.deflateAny
	}
	return z.inPieces()
}

func (z *compressor) deflateAny(buf, text []byte) []byte {
	defer z.charge(time.Now())
	out := bytes.NewBuffer(buf)
	_ = flate.StatelessDeflate(out, text, false, nil) // a Buffer cannot fail
	return out.Bytes()
}

// expectText says that the response will be JSON or CSV whose entries differ mostly in their numbers. If it comes in pieces, it then needs no share.
func (z *compressor) expectText() {
	if z != nil {
		z.pieces = deflate.AppendText
	}
}

// expectAnswer is expectText for an answer with so many rows, in any format.
func (z *compressor) expectAnswer(format string, a *api.Answer, rows int) {
	// In Arrow a gap is JSON, and as long as six rows.
	const rowsPerGap = 50
	switch {
	case format != "arrow":
		z.expectText()
	case z != nil && rows > rowsPerGap*(len(a.Gaps)+len(a.Pending)):
		z.pieces = deflate.AppendColumns
	}
}

func (z *compressor) appendPiece(buf, text []byte) []byte {
	return z.stream.Append(buf, text, z.pieces)
}

// end returns what shows the pieces to be whole.
func (z *compressor) end() []byte {
	z.pieces = nil
	return z.stream.End(nil)
}

func (z *compressor) inPieces() bool { return z != nil && z.pieces != nil }

func (z *compressor) charge(began time.Time) {
	now := time.Now()
	z.share.spend(now, now.Sub(began)*time.Duration(z.oneIn)/time.Duration(runtime.GOMAXPROCS(0)))
}
