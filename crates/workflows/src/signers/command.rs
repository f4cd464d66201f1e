//! A key behind a program, which reads a description of each request and prints its signature.

use std::{
    io,
    path::{Path, PathBuf},
    process::{ExitStatus, Stdio},
    time::Duration,
};

use futures_util::{
    FutureExt,
    future::{BoxFuture, try_join3},
};
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    process::Command,
};
use vidalia_client::{
    RequestSigner, SignedRequest, SigningError, UnsignedRequest, escape_server_text,
};
use vidalia_system::secret_variables::SECRET_VARIABLES;
use vidalia_types::{PublicKey, Signature};

use super::{description::describe_request, process_tree::ProcessTree};

/// Most bytes that are kept of each output stream.
const MAX_OUTPUT_BYTES: u64 = 4096;
/// How long the streams are read after the program has exited. A daemon that it has started, such as
/// a shared SSH connection, may keep them open.
const STREAM_TIMEOUT: Duration = Duration::from_millis(500);

/// The command that signs for a key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CommandKey {
    /// A name in `PATH`, or a path that is absolute or starts at `working_directory`.
    pub program: String,
    pub arguments: Vec<String>,
    pub working_directory: PathBuf,
    pub timeout_seconds: u8,
}

pub(crate) struct CommandSigner {
    pub(crate) command: CommandKey,
    pub(crate) public_key: PublicKey,
}

/// Appends the start of `stream` to `bytes` and discards the rest, so that its writer never blocks.
async fn read_output(
    stream: Option<impl AsyncRead + Unpin>,
    bytes: &mut Vec<u8>,
) -> io::Result<u64> {
    let mut stream = stream.expect("the stream is piped");
    ((&mut stream).take(MAX_OUTPUT_BYTES).read_to_end(bytes)).await?;
    tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
}

impl CommandKey {
    /// Returns the exit status, the standard output and the standard error. Dropping the future
    /// kills the process and its descendants.
    async fn run_program(&self, input: String) -> io::Result<(ExitStatus, String, String)> {
        let mut command = Command::new(match self.program.contains('/') {
            true => self.working_directory.join(&self.program),
            false => Path::new(&self.program).to_owned(),
        });
        for name in SECRET_VARIABLES {
            command.env_remove(name);
        }
        let child = (command.args(&self.arguments))
            .current_dir(&self.working_directory)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()?;
        let ProcessTree(child) = &mut ProcessTree(child);
        let mut stdin = child.stdin.take().expect("the stream is piped");
        let write_input = async move {
            match stdin.write_all(input.as_bytes()).await {
                // A program may refuse without reading.
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
                result => result,
            }
        };
        let (stdout, stderr) = (child.stdout.take(), child.stderr.take());
        let (mut output, mut diagnostic) = (Vec::new(), Vec::new());
        let exchange = try_join3(
            write_input,
            read_output(stdout, &mut output),
            read_output(stderr, &mut diagnostic),
        );
        let wait_after_exit = child.wait().then(|_| tokio::time::sleep(STREAM_TIMEOUT));
        tokio::select! {
            biased;
            result = exchange => drop(result?),
            () = wait_after_exit => {}
        }
        let decode_text = |bytes: &[u8]| String::from_utf8_lossy(bytes).trim().to_owned();
        Ok((
            child.wait().await?,
            decode_text(&output),
            decode_text(&diagnostic),
        ))
    }

    async fn request_signature(&self, input: String) -> Result<Signature, SigningError> {
        let (program, timeout_seconds) = (&self.program, self.timeout_seconds);
        let build_error = |cause| SigningError::Failed(format!("{program:?} {cause}"));
        let timeout = Duration::from_secs(timeout_seconds.into());
        let (status, output, diagnostic) = tokio::time::timeout(timeout, self.run_program(input))
            .await
            .map_err(|_| build_error(format!("did not finish within {timeout_seconds} s")))?
            .map_err(|error| {
                let directory = self.working_directory.display();
                build_error(format!("cannot run in {directory}: {error}"))
            })?;
        let diagnostic = match diagnostic.is_empty() {
            true => diagnostic,
            false => format!(": {}", escape_server_text(diagnostic)),
        };
        match status.code() {
            // The output is not quoted, because a misconfigured program may print its secret key.
            Some(0) => const_hex::decode_to_array(&output)
                .map(Signature)
                .map_err(|_| build_error("printed no signature of 128 hex digits".to_owned())),
            Some(code) => Err(SigningError::Refused(format!(
                "{program:?} exited with status {code}{diagnostic}"
            ))),
            None => Err(build_error(format!("ended by {status}{diagnostic}"))),
        }
    }
}

impl RequestSigner for CommandSigner {
    fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    fn sign_request(
        &self,
        request: UnsignedRequest,
    ) -> BoxFuture<'_, Result<SignedRequest, SigningError>> {
        let input = format!("{}\n", describe_request(&request));
        (self.command.request_signature(input))
            .map(|signature| request.attach_verified_signature(signature?))
            .boxed()
    }
}
