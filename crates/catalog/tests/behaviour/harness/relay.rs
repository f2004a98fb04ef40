//! A TCP relay between two members, which a test can silence.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;

/// Returns the relay's address. Bytes are lost, with no word to either end, while `is_cut`.
pub(super) fn start(
    host: &str,
    target: String,
    is_cut: impl Fn() -> bool + Send + Sync + 'static,
) -> String {
    let (listener, is_cut) = (TcpListener::bind((host, 0)).unwrap(), Arc::new(is_cut));
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(&target) else { continue };
            for (from, to) in [(near.try_clone().unwrap(), far.try_clone().unwrap()), (far, near)] {
                let is_cut = is_cut.clone();
                thread::spawn(move || pump(from, to, &*is_cut));
            }
        }
    });
    address
}

fn pump(mut from: TcpStream, mut to: TcpStream, is_cut: &dyn Fn() -> bool) {
    let mut buffer = [0; 16 << 10];
    let _ = to.set_nodelay(true);
    while let Ok(count @ 1..) = from.read(&mut buffer) {
        if !is_cut() && to.write_all(&buffer[..count]).is_err() {
            break;
        }
    }
    let _ = to.shutdown(Shutdown::Both);
}
