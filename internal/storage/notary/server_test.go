package notary

import (
	"context"
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// An office is a Server on a disk in memory, with the calls that it has registered.
type office struct {
	wire.Network
	disk     *vfs.MemFS
	handlers map[string]transport.CallHandler
}

func (o *office) Handle(method string, h transport.CallHandler) { o.handlers[method] = h }

func openOffice(disk *vfs.MemFS) *office {
	o := &office{disk: disk, handlers: map[string]transport.CallHandler{}}
	Serve(o, disk, "/")
	return o
}

// afterPowerCut returns the office as it starts on what it has synced.
func (o *office) afterPowerCut() *office { return openOffice(o.disk.CrashClone(vfs.CrashCloneCfg{})) }

var replicaNode = &topology.Node{Name: "storage-0-a", Role: topology.Storage}

func (o *office) note(appointment, epoch, index uint64) error {
	p := raft.Promise{Term: 3, Last: raft.Position{Term: 3, Index: index}}
	_, err := o.handlers[noteCall](context.Background(), replicaNode, newRequest(appointment, epoch, p).encode())
	return err
}

// seal returns the index that was promised, or 0 if the notary refuses.
func (o *office) seal(appointment, epoch uint64) uint64 {
	encoded, _ := o.handlers[sealCall](context.Background(), replicaNode, request{Appointment: appointment, Epoch: epoch}.encode())
	reply, _ := parseRequest(encoded)
	return reply.LastIndex
}

func TestAPromiseAndItsSealOutlastPowerCuts(t *testing.T) {
	o := openOffice(vfs.NewCrashableMem())
	if err := errors.Join(o.note(7, 1, 90), o.note(7, 1, 80)); err != nil {
		t.Fatal(err)
	}
	o = o.afterPowerCut()
	if index := o.seal(7, 2); index != 90 {
		t.Errorf("it recalls entry %d", index)
	}
	o = o.afterPowerCut()
	if o.note(7, 1, 91) == nil {
		t.Error("it takes a promise of the process before")
	}
	if index := o.seal(8, 2); index != 0 {
		t.Errorf("it recalls entry %d for an appointment that it has never had", index)
	}
}

func TestANotaryKeepsOnlyAReplicasLatestAppointments(t *testing.T) {
	o := openOffice(vfs.NewCrashableMem())
	for appointment := uint64(1); appointment <= 3*slotsPerNode; appointment++ {
		if err := o.note(appointment, 1, appointment); err != nil {
			t.Fatal(err)
		}
		o = o.afterPowerCut()
	}
	for appointment := uint64(1); appointment <= 3*slotsPerNode; appointment++ {
		if isKept := o.seal(appointment, 1) == appointment; isKept != (appointment > 2*slotsPerNode) {
			t.Errorf("that it has appointment %d is %v", appointment, isKept)
		}
	}
}

// Whatever happens to the file, the notary recalls the true promise or none, and takes the next.
func FuzzADamagedFileRecallsNothingFalse(f *testing.F) {
	f.Add(uint8(50), []byte{1})
	f.Add(uint8(64), []byte("a slot that was cut short"))
	f.Fuzz(func(t *testing.T, offset uint8, damage []byte) {
		o := openOffice(vfs.NewCrashableMem())
		err := o.note(7, 1, 90)
		file, openErr := o.disk.OpenReadWrite("/"+File, vfs.WriteCategoryUnspecified)
		if err := errors.Join(err, openErr); err != nil {
			t.Fatal(err)
		}
		if _, err := io.NewOffsetWriter(file, int64(offset)).Write(damage); errors.Join(err, file.Sync(), file.Close()) != nil {
			t.Fatal(err)
		}
		o = o.afterPowerCut()
		if index := o.seal(7, 2); index != 0 && index != 90 {
			t.Errorf("it recalls entry %d", index)
		}
		if err := o.note(7, 2, 95); err != nil || o.afterPowerCut().seal(7, 3) != 95 {
			t.Errorf("it has not kept the next promise: %v", err)
		}
	})
}
