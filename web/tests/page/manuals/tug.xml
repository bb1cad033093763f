<?xml version="1.0" encoding="UTF-8"?>
<book xmlns="http://docbook.org/ns/docbook" version="5.0">
  <info><title>Harbour tug</title><copyright><year>2026</year><holder>North Yard</holder></copyright></info>
  <preface><title>Scope</title><para>For the engine crew.</para></preface>
  <part>
    <title>Hull</title>
    <chapter xml:id="plating"><title>Plating</title><para>Use M16×1.5 bolts on the ship’s non‑return valve.</para></chapter>
    <!-- Reviewed in the spring -->
    <chapter><title>The <command>anode</command> check</title><para>See <xref linkend="torques"/> and <xref linkend="tag"/>.</para></chapter>
  </part>
  <part>
    <title>Machinery</title>
    <chapter>
      <title>Pumps</title>
      <para>Choose <menuchoice><guimenu>Edit</guimenu><guimenuitem>Preferences</guimenuitem></menuchoice><footnote><para>Ask the bosun first.</para></footnote>, as in <xref linkend="plating"/>.</para>
      <table xml:id="torques"><title>Torques</title><tgroup cols="2"><tbody><row><entry>M8</entry><entry>25 Nm</entry></row></tbody></tgroup></table>
      <section>
        <title>Isolation</title>
        <procedure><step><para>Stop the motor.</para><substeps><step><para>Lock it.</para></step><step xml:id="tag"><para>Tag it.</para></step></substeps></step></procedure>
        <orderedlist startingnumber="5"><listitem><para>Drain.</para></listitem></orderedlist>
        <tip><para>Use a tray.</para></tip>
        <orderedlist continuation="continues"><listitem><para>Flush.</para></listitem></orderedlist>
      </section>
    </chapter>
  </part>
</book>
