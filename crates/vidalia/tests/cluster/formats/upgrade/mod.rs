//! A registry that release 0.1.0 founded, on this build (`docs/formats.md`).

mod processes;
mod release;
mod stored_data;
