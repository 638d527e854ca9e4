package httpapi

import (
	"io"
	"net"

	"github.com/valyala/fasthttp"
)

// sendCloseDelimited sends a streamed response to an HTTP/1.0 client, such as nginx with its
// defaults, and ends it by closing the connection. fasthttp would use chunks, which HTTP/1.0 lacks.
func (s *Server) sendCloseDelimited(ctx *fasthttp.RequestCtx) {
	ctx.HijackSetNoResponse(true)
	ctx.Hijack(func(net.Conn) {}) // fasthttp then closes the connection.
	defer ctx.ResetUserValues()   // This closes the exchange, which must precede that.
	defer ctx.Response.ResetBody()
	defer s.recoverPanic(func() {})

	ctx.Response.Header.Del(fasthttp.HeaderTransferEncoding)
	writer := &headerWriter{connection: ctx.Conn(), header: ctx.Response.Header.Header()}
	// An error means that the client has gone.
	if !ctx.IsHead() {
		_, _ = ctx.Response.BodyStream().(io.WriterTo).WriteTo(writer)
	}
	_ = writer.sendHeader()
}

// headerWriter sends header before the first bytes of a body.
type headerWriter struct {
	connection net.Conn
	header     []byte
}

func (w *headerWriter) sendHeader() (err error) {
	if w.header != nil {
		_, err = w.connection.Write(w.header)
		w.header = nil
	}
	return err
}

func (w *headerWriter) Write(data []byte) (int, error) {
	if err := w.sendHeader(); err != nil {
		return 0, err
	}
	return w.connection.Write(data)
}
