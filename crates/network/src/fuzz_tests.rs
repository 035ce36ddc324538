//! Wrong frames, and wrong membership packets whose MAC is valid.

use std::time::Duration;

use futures::executor::block_on;
use rumordb_fuzz::{fuzz_decoder, fuzz_decoder_with_limit, generate_samples};
use rumordb_types::{Layout, NodeId};

use crate::PROTOCOL_VERSION;
use crate::frame::{Frame, FrameAssembler, FrameKind};
use crate::membership::{LinkActivity, Membership, Packet, decode_packet, encode_packet};
use crate::{MAX_CALL_SIZE, ServiceId};

const KEY: [u8; 32] = [7; 32];

/// A header reserves the address space of its whole payload, which is at most [`MAX_CALL_SIZE`].
#[test]
fn fuzz_frames() {
    let encode_frame = |kind| {
        let chunk = Frame { kind, call_id: 1, payload: "payload".into() }.slice_chunk(0);
        [&chunk.header[..], &chunk.payload].concat()
    };
    let kinds = [FrameKind::Request(ServiceId(1)), FrameKind::Response, FrameKind::Cancel];
    let samples = vec![kinds.map(encode_frame).concat()];
    fuzz_decoder_with_limit(samples, MAX_CALL_SIZE + 4096, |mut input| {
        let mut assembler = FrameAssembler::default();
        while !input.is_empty() {
            block_on(assembler.read_chunk(&mut input)).ok()?;
        }
        Some(())
    });
}

#[test]
fn fuzz_membership_packets() {
    let (layout, node) = (Layout::build_uniform(4, 2), NodeId(0));
    let probe = encode_packet(&KEY, PROTOCOL_VERSION, NodeId(1), node, &Packet::Probe { tick: 0 });
    let samples =
        generate_samples(&probe[..3], |input| postcard::from_bytes::<Packet>(input.get(3..)?).ok());
    fuzz_decoder(samples, |input| {
        let bytes = [input, blake3::keyed_hash(&KEY, input).as_bytes()].concat();
        let (sender, packet) = decode_packet(&KEY, PROTOCOL_VERSION, node, &bytes)?;
        let mut membership = Membership::new(node, &layout, 0);
        for second in 1..3 {
            let mut outbox = membership.handle_packet(sender, packet.clone());
            outbox.extend(
                membership.advance_tick(Duration::from_secs(second), |_| LinkActivity::Idle),
            );
            outbox.extend(membership.handle_packet(NodeId(2), Packet::Pull { tick: 1 }));
            for (recipient, packet) in outbox {
                encode_packet(&KEY, PROTOCOL_VERSION, node, recipient, &packet);
            }
        }
        Some(())
    });
}
