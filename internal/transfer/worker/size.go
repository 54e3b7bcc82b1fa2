package worker

import (
	"cmp"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/parquet"
	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
)

const (
	// maxFileBytes ends a task inside its range. It bounds the work that a failure loses.
	// The next task fetches again all that this one has read ahead, so usual ranges must stay below it.
	maxFileBytes = 4 << 30
	// maxEncoders keep up with the one goroutine that merges, on any kind of series.
	// Those beyond usualEncoders are given up before row groups become much smaller.
	maxEncoders, usualEncoders = 10, 6
	// runBytes cuts a series that comes in many small pieces, which a batch would else hold whole.
	runBytes = 128 << 10
	// batchBytesPerSample ends a batch of samples that hardly compress.
	batchBytesPerSample = 4

	// A socket's send buffer grows to about tunedSocketBytes. A server with a ledger below smallLedger caps it instead.
	tunedSocketBytes, cappedSocketBytes = 4 << 20, 256 << 10
	smallLedger                         = 256 << 20
	// clientBytes covers the certificates of the store's authorities, and the goroutines of a task.
	clientBytes = 1 << 20
)

// SocketBytes returns the cap on the send buffers of a Worker with that ledger, or zero for none.
func SocketBytes(ledger *flow.Ledger) int {
	if ledger.Limit(flow.Large) < smallLedger {
		return cappedSocketBytes
	}
	return 0
}

// A taskSize is how much a task does at once.
type taskSize struct {
	columns table.Columns
	layout  table.Layout
	// resampling is nil unless the encoders compute the rows.
	resampling *promql.Resampling

	encoders, blockSamples int
	// parts are being filled or sent, each over a socket of its own.
	parts, partBytes, socketBytes int
	// footerBytes ends a file with many row groups.
	footerBytes int
	// lists says that it also makes a list of series.
	lists bool
}

// sizeTask returns the fastest size that takes at most half of the free memory, or else the smallest.
func sizeTask(ledger *flow.Ledger, cores int, columns table.Columns, layout table.Layout, resampling *promql.Resampling) taskSize {
	s := taskSize{
		columns: columns, layout: layout, resampling: resampling,
		encoders: min(cores, maxEncoders), blockSamples: parquet.BlockSamples, footerBytes: 16 << 20,
		parts: max(5, min(cores, maxEncoders)-2), partBytes: s3.PartBytes,
		socketBytes: cmp.Or(2*SocketBytes(ledger), tunedSocketBytes), // Linux doubles a cap
	}
	for s.bytes() > ledger.Free(flow.Large)/2 {
		switch {
		case s.encoders > usualEncoders && s.blockSamples < parquet.BlockSamples:
			s.encoders--
		case s.blockSamples > parquet.BlockSamples/4:
			s.blockSamples, s.footerBytes = s.blockSamples/2, s.footerBytes/2
		case s.parts > 2:
			s.parts, s.partBytes = s.parts-1, s3.MinPartBytes
		case s.encoders > 1:
			s.encoders--
		case s.blockSamples > parquet.BlockSamples/16:
			s.blockSamples, s.footerBytes = s.blockSamples/2, s.footerBytes/8
		case s.parts > 1:
			s.parts--
		default:
			return s
		}
	}
	return s
}

// isRoomy reports whether a task has memory for what it can do without.
func (s taskSize) isRoomy() bool { return s.blockSamples >= parquet.BlockSamples/2 }

func (s taskSize) batchBytes() int { return batchBytesPerSample * s.blockSamples }

// bytes returns the memory that a task of this size holds at most.
func (s taskSize) bytes() int64 {
	// A batch overshoots by a run, and that by a record. Its slice grows by a quarter.
	const run = runBytes + stream.MaxRecordBytes
	batch := (s.batchBytes() + run) * 5 / 4
	// The footer passes its limit by the batches that are under way.
	footer, adding := parquet.MetadataBytes(s.columns, s.layout, s.blockSamples)
	encoders := s.encoders * (batch + footer + parquet.EncoderBytes(s.blockSamples))
	if s.isRoomy() {
		encoders += s.encoders * parquet.ThoroughBytes(s.blockSamples)
	}
	if s.resampling != nil {
		encoders += (s.encoders + 1) * promql.ResamplerBytes
	}
	list := 0
	if s.lists {
		list = parquet.ListerBytes(s.blockSamples) + backlogBytes
	}
	return int64(encoders + run + list + s.parts*(s.partBytes+s.socketBytes) + s.footerBytes + adding + clientBytes)
}
