mod cluster;
mod faults;
mod identity;
mod key_files;
mod recovery;
mod secrets;
mod traffic;
mod zero_share;
