package httpapi

import (
	"bytes"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"

	"example.com/levee/internal/net/transport"
)

// Compressing an answer costs several times as much as making it, and browsers and most libraries ask for
// that by default. So it gets only a share of the time, and clients on a LAN cannot use up that of distant ones.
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

// compression has the shares of near and distant clients.
type compression struct{ near, distant timeShare }

// compressor compresses one response.
type compressor struct {
	share *timeShare
	oneIn int
	// pieces is set once a response of unknown length has begun. It writes to out.
	pieces *gzip.Writer
	out    bytes.Buffer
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

// whole compresses a body. Here and below, a Buffer cannot fail.
func (z *compressor) whole(body []byte) []byte {
	defer z.charge(time.Now())
	w := gzipWriters.Get().(*gzip.Writer)
	defer gzipWriters.Put(w)
	w.Reset(&z.out)
	_, _ = w.Write(body)
	_ = w.Close()
	return z.out.Bytes()
}

// begin prepares for pieces. The writer keeps no tables between them, so a slow reader holds no more memory than before.
func (z *compressor) begin() { z.pieces, _ = gzip.NewWriterLevel(&z.out, gzip.StatelessCompression) }

// piece returns text that is valid until the next call.
func (z *compressor) piece(text []byte) []byte {
	defer z.charge(time.Now())
	z.out.Reset()
	_, _ = z.pieces.Write(text)
	return z.out.Bytes()
}

// end returns the checksum and length that show the pieces to be whole.
func (z *compressor) end() []byte {
	z.out.Reset()
	_ = z.pieces.Close()
	z.pieces = nil
	return z.out.Bytes()
}

func (z *compressor) inPieces() bool { return z != nil && z.pieces != nil }

func (z *compressor) charge(began time.Time) {
	now := time.Now()
	z.share.spend(now, now.Sub(began)*time.Duration(z.oneIn)/time.Duration(runtime.GOMAXPROCS(0)))
}
