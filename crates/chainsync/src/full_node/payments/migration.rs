//! Moves the payments that release 0.4.0 saved into the log.

use std::io::{self, BufReader, Read};
use std::path::Path;

use chainsync_store::fs::{File, FileSystem, OpenMode};
use serde::Deserialize;

use super::index::parse_inputs;
use super::json_array::visit_elements;
use super::log::{LogError, PaymentLog};
use super::record::{Payment, Record};
use crate::full_node::reply::{HexBytes, RpcId};

/// Newest first, like the payments in each file. So of two that conflict, the first is kept.
const FILE_NAMES: [&str; 2] = ["transactions.2.json", "transactions.json"];
const OBSOLETE_FILE_NAMES: [&str; 3] =
    ["transactions.reserve", "transactions.tmp", "transactions.2.tmp"];

#[derive(Deserialize)]
struct SavedPayment {
    id: RpcId,
    hex: HexBytes<Vec<u8>>,
}

struct FileReader {
    file: Box<dyn File>,
    offset: u64,
}

impl Read for FileReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(self.offset, buffer).inspect(|count| self.offset += *count as u64)
    }
}

/// Removes each file once its payments are durable in `log`. An unreadable or corrupt one stays
/// for the next start.
pub(super) fn import_saved_files(
    log: &mut PaymentLog,
    file_system: &dyn FileSystem,
    directory: &Path,
) -> Result<(), LogError> {
    for name in OBSOLETE_FILE_NAMES {
        file_system.remove_file(&directory.join(name)).ok();
    }
    for path in FILE_NAMES.map(|name| directory.join(name)) {
        let mut log_result = Ok(());
        let add_payment = |SavedPayment { id, hex }| {
            let payment = Payment { id: id.into(), bytes: hex.0 };
            if log_result.is_ok() && !log.index.entries().contains_key(&payment.id) {
                let later_ids = log.index.find_conflicts(payment.id, &parse_inputs(&payment.bytes));
                log_result = match later_ids.is_empty() {
                    true => log.append_payment(payment, &later_ids, Record::default()),
                    false => log.append_cancelled(payment, Record::default()),
                };
            }
        };
        let read_result = file_system.open_file(&path, OpenMode::Read, false).and_then(|file| {
            let reader = BufReader::new(FileReader { file, offset: 0 });
            Ok(visit_elements(serde_json::Deserializer::from_reader(reader), add_payment)?)
        });
        log_result?;
        match read_result {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => tracing::error!(?path, %error, "cannot import the saved payments"),
            Ok(()) => {
                log.sync_records()?;
                file_system.remove_file(&path)?;
                file_system.sync_directory(directory)?;
            }
        }
    }
    Ok(())
}
