"""A TCP relay that forwards each connection's uploads at a steady rate. Arguments: port, target port, bytes per second."""
import socket
import sys
import threading
import time

PORT, TARGET_PORT, BYTES_PER_SECOND = map(int, sys.argv[1:])


def copy_stream(source, target, bytes_per_second):
    try:
        while chunk := source.recv(16384):
            target.sendall(chunk)
            time.sleep(len(chunk) / bytes_per_second)
        target.shutdown(socket.SHUT_WR)
    except OSError:
        target.close()


server = socket.create_server(("127.0.0.1", PORT))
while True:
    client = server.accept()[0]
    store = socket.create_connection(("127.0.0.1", TARGET_PORT))
    threading.Thread(target=copy_stream, args=(client, store, BYTES_PER_SECOND)).start()
    threading.Thread(target=copy_stream, args=(store, client, 1e9)).start()
