package socketloop

import (
	"net"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// datagramCount is the number of datagrams that one system call transfers.
const datagramCount = 32

// datagramBatch contains the arguments of sendmmsg and recvmmsg. No connection keeps one while it waits for input.
type datagramBatch struct {
	headers [datagramCount]struct {
		unix.Msghdr
		size uint32
	}
	vectors [datagramCount]unix.Iovec
	buffers [datagramCount][MaxDatagramSize]byte
}

var datagramBatchPool = sync.Pool{New: func() any {
	batch := new(datagramBatch)
	for index := range batch.headers {
		batch.headers[index].Iov, batch.vectors[index].Base = &batch.vectors[index], &batch.buffers[index][0]
		batch.headers[index].SetIovlen(1)
	}
	return batch
}}

// transfer passes the headers from start to end to a system call, and returns how many that has used.
func (b *datagramBatch) transfer(call uintptr, descriptor, start, end int) (int, unix.Errno) {
	count, _, code := unix.RawSyscall6(call, uintptr(descriptor), uintptr(unsafe.Pointer(&b.headers[start])), uintptr(end-start), unix.MSG_DONTWAIT, 0, 0)
	return max(int(count), 0), code
}

// WriteDatagrams sends on conn, a UDP socket, what encode appends for each index below count. That is at most
// MaxDatagramSize bytes, or nothing to skip the index.
func WriteDatagrams(conn net.Conn, count int, encode func(buffer []byte, index int) []byte) error {
	c, isInLoop := conn.(*connection)
	if !isInLoop {
		return writeEachDatagram(conn, count, encode)
	}
	batch := datagramBatchPool.Get().(*datagramBatch)
	defer datagramBatchPool.Put(batch)
	for index := 0; index < count; {
		usedCount := 0
		for ; index < count && usedCount < datagramCount; index++ {
			if size := len(encode(batch.buffers[usedCount][:0], index)); size > 0 {
				batch.vectors[usedCount].SetLen(min(size, MaxDatagramSize))
				usedCount++
			}
		}
		if err := c.sendBatch(batch, usedCount); err != nil {
			return err
		}
	}
	return nil
}

func (c *connection) sendBatch(batch *datagramBatch, count int) (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for start := 0; start < count && err == nil; {
		if err := c.checkOpen(&c.output); err != nil {
			return err
		}
		sentCount, code := batch.transfer(unix.SYS_SENDMMSG, c.descriptor, start, count)
		if start += sentCount; code == unix.EAGAIN {
			err = c.waitForEvent(&c.output)
		} else {
			err = os.NewSyscallError("sendmmsg", convertErrno(code))
		}
	}
	return err
}

// ReadDatagrams waits for input on conn, a UDP socket, and calls handle with each datagram that has arrived, truncated to
// MaxDatagramSize. handle may modify its argument, but not keep it.
func ReadDatagrams(conn net.Conn, handle func(datagram []byte)) error {
	c, isInLoop := conn.(*connection)
	if !isInLoop {
		return readOneDatagram(conn, handle)
	}
	batch, count, err := c.receiveBatch()
	if err != nil {
		return err
	}
	defer datagramBatchPool.Put(batch)
	for index := range count {
		handle(batch.buffers[index][:batch.headers[index].size])
	}
	return nil
}

func (c *connection) receiveBatch() (*datagramBatch, int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for {
		if err := c.checkOpen(&c.input); err != nil {
			return nil, 0, err
		}
		if !c.input.isReady {
			if err := c.waitForEvent(&c.input); err != nil {
				return nil, 0, err
			}
			continue
		}
		batch := datagramBatchPool.Get().(*datagramBatch)
		for index := range batch.vectors {
			batch.vectors[index].SetLen(MaxDatagramSize)
		}
		count, code := batch.transfer(unix.SYS_RECVMMSG, c.descriptor, 0, datagramCount)
		if code == 0 {
			c.input.isReady = count == datagramCount
			return batch, count, nil
		}
		if datagramBatchPool.Put(batch); code != unix.EAGAIN {
			return nil, 0, os.NewSyscallError("recvmmsg", code)
		}
		c.input.isReady = false
	}
}
