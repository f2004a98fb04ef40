//! Tokens, certificates, and the messages that nodes and clients send one another.

use std::sync::LazyLock;

use keelhaul_catalog::transport::recovery;
use keelhaul_catalog::transport::remote::protocol;
use keelhaul_model::{Error, chunk, cluster, note, object};
use keelhaul_mux::Code;
use keelhaul_node::Peer;
use keelhaul_node::token::{Claims, Grant, Signer, Verb, Verifier};
use prost::Message;

/// A verifier, and the header of a token that names its key.
static ISSUER: LazyLock<(Verifier, String)> = LazyLock::new(|| {
    let signer = Signer::generate().unwrap();
    let token = signer.sign(&Claims::new("t", "s", Default::default())).unwrap();
    (signer.verifier(), token.split('.').next().unwrap().to_owned())
});

/// Nothing that a fuzzer makes up may pass as a token, not even behind a genuine header.
pub fn credentials(input: &[u8]) {
    let _ = Peer::from_certificate(&input.into());
    let Ok(text) = str::from_utf8(input) else { return };
    let (verifier, header) = &*ISSUER;
    assert!(verifier.verify(text).is_err());
    assert!(verifier.verify(&format!("{header}.{text}")).is_err());
    let _ = text.parse::<Grant>();
    let _ = serde_json::from_str::<Claims>(text).map(|it| it.allows(Verb::Read, "a", "b"));
}

/// The first byte says which message the rest is.
pub fn message(input: &[u8]) {
    const READERS: &[fn(&[u8])] = &[
        reread::<object::Hello>,
        reread::<object::Welcome>,
        reread::<object::Request>,
        reread::<object::PutStart>,
        reread::<object::PutEnd>,
        reread::<object::Progress>,
        reread::<object::CheckpointWanted>,
        reread::<object::Written>,
        reread::<object::GetStart>,
        reread::<object::Deleted>,
        reread::<object::ListPage>,
        reread::<object::BucketPage>,
        reread::<object::MultipartCreated>,
        reread::<object::MultipartPage>,
        reread::<object::PartPage>,
        reread::<chunk::Request>,
        reread::<chunk::NodeStatus>,
        reread::<chunk::InventoryPage>,
        reread::<chunk::Fetched>,
        reread::<protocol::Request>,
        reread::<protocol::Response>,
        reread_among_members,
        take_notes,
        compare_with_history,
        |bytes| drop(Error::decode(Code::BUSY, bytes).encode()),
        reread::<recovery::Request>,
        reread::<recovery::Account>,
        reread::<cluster::NodeRequest>,
        reread::<object::Probed>,
        reread::<keelhaul_model::mirror::Place>,
    ];
    if let Some((&kind, bytes)) = input.split_first() {
        READERS[usize::from(kind) % READERS.len()](bytes);
    }
}

/// A message from one member of a catalog shard to another.
fn reread_among_members(bytes: &[u8]) {
    use keelhaul_shard::member::Message;
    if let Some(message) = Message::decode(&bytes.to_vec().into()) {
        let mut again = Vec::new();
        message.encode(&mut again);
        assert_eq!(Message::decode(&again.into()), Some(message));
    }
}

/// A series of a member's requests to a storage node. A note that was taken must be the one given back.
fn take_notes(mut bytes: &[u8]) {
    use note::note_request::Step;
    let (mut book, mut asker) = (note::Notebook::new(Vec::new(), 0), None);
    while let Ok(request) = note::NoteRequest::decode_length_delimited(&mut bytes) {
        match request.step {
            Some(Step::Ask(author)) => asker = Some((book.ask(author.clone()).ticket, author)),
            Some(Step::Keep(keep)) if book.keep(keep.clone()).is_some() => {
                if let Some((_, author)) = asker.take_if(|(ticket, _)| *ticket == keep.ticket) {
                    assert_eq!(book.ask(author).note, keep.note);
                }
            }
            _ => {}
        }
    }
}

/// A shard's history, and then a storage node's reply.
fn compare_with_history(mut bytes: &[u8]) {
    let Ok(history) = note::History::decode_length_delimited(&mut bytes) else { return };
    let mark = note::NoteReply::decode(bytes).ok().and_then(|reply| reply.note?.mark);
    let _ = mark.map(|mark| history.lacks(&mark, 0));
}

fn reread<T: Message + Default + PartialEq>(bytes: &[u8]) {
    if let Ok(message) = T::decode(bytes) {
        assert!(T::decode(&*message.encode_to_vec()).is_ok_and(|again| again == message));
    }
}
